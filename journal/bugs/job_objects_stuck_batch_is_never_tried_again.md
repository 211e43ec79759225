# A job object's stuck batch was never tried again

**Found by** a review of the known limits.

**How it showed.** The loader was replaced, and the new one waited behind the same call. Conversely a batch that had raised was tried again, with its cache half updated.

**Cause.** One thread of the caller's process made all batches, and that process cannot be replaced.

**Fix.** A thread that has not run for 3 s, and whose loader has been replaced, is given up. It gets an exception when it wakes, and a batch that was being made at that moment is made again. The new loader first compares earlier batches, which shows a job that this has broken. One that computes is left to finish, since two calls at once could spoil a stream. An error of the job's is [final from its batch on](error_of_a_later_batch_fails_an_earlier_evaluation.md).

**Test.** `test_a_job_objects_stuck_batch_is_tried_again_and_does_not_go_on_when_it_wakes`, `test_a_shard_that_cannot_be_read_is_not_replaced_by_the_one_before`.

**Cost.** See [the feed](../one-feed.md#costs).

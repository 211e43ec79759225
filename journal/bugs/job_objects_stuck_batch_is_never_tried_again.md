# A job object's stuck batch was never tried again

**Found by** a review of the known limits.

**How it showed.** The loader was replaced, and the new one waited behind the same call. Conversely a batch that had raised was tried again, with its cache half updated.

**Cause.** One thread of the caller's process made all batches, and that process cannot be replaced.

**Failed attempt.** A thread that had not run for 3 s was given up, and the batch was made on another. That call found the first one's cache half filled, and the run ended well on it.

**Fix.** No second try can be right in one process, so the call is waited for, until `--step-deadline` or a stop. A later run of the same function waits a minute for it, and is then refused. An error is [final](job_object_trains_on_a_half_filled_cache.md).

**Test.** `test_a_job_objects_stuck_batch_is_waited_for_and_its_half_filled_cache_is_not_read`, `test_a_stuck_batch_holds_back_no_stop_and_gets_no_second_call_beside_it`, `test_a_shard_that_cannot_be_read_is_not_replaced_by_the_one_before`.

**Cost.** A call that never returns ends the run, as in 1bebcaf0. A job file is still tried again.

# A batch that had raised was tried again in the same process

**Found by** an independent test of the core.

**How it showed.** A shard's file was missing. The second try found the job's cache half updated, and the run trained on the shard before and exited with 0.

**Cause.** The loader outlived the error.

**Fix.** The agent replaces a loader as soon as it reports an error in any batch, even one of an earlier generation.

**Test.** `test_a_batch_that_has_raised_is_tried_again_in_a_new_process` in tests/runtime/test_errors_that_stay.py.

**Cost.** The job is built again for each try.

# Retired commits stayed in a bucket

**Found by** an independent test of saved state.

**How it showed.** A run of 1,100 commits took three more steps with `--keep 2`, exited with 0, and left 897 shards.

**Cause.** Saves were deleted one by one, each with its own look at the pins and the owner. The coordinator gets only five seconds after the run's end.

**Fix.** A collection looks once, and deletes eight saves at a time. The command deletes the rest before it exits with 0.

**Test.** `test_collection_takes_two_requests_for_each_save` and `test_a_run_that_ends_well_leaves_no_retired_commit_however_slow_its_collector`, in `tests/cloud/test_late_requests.py`.

**Cost.** A few listings at the end of a run.

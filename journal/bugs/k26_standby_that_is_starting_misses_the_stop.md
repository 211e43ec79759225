# A standby that was still starting missed the stop

**Found by** a review of the known limits.

**How it showed.** The run was stopped at step 356, and the standby trained on to step 1,663.

**Cause.** Only agents passed the end on, and they had left.

**Fix.** A leader that stops or fails appends the outcome to the log, and waits up to 3 s for that. Each command notes the log's length as it starts. An end after that ends it too, unless
some coordinator has led since. A log that cannot be written still tells no standby.

**Test.** `test_a_standby_that_is_cut_off_as_the_run_is_stopped_ends_too` and its neighbour in `tests/simulation/test_scripted_faults.py`, which were expected to fail.

**Cost.** One entry for each stop of a run that has standbys.

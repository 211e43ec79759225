# A coordinator refused the change that its twin had just recorded

**Found by** an independent test of backup, restore and Slurm.

**How it showed.** Of two coordinators with the same new `--set`, one exited with 2.

**Cause.** It compared its job with the record that it had read before compiling.

**Fix.** It reads the record again once the others have answered. Only asking later whether it was overtaken failed, since an identical record does not overtake.

**Test.** `test_a_change_that_the_other_coordinator_has_just_recorded_is_not_refused` in `tests/runtime/test_commits_record.py`.

**Cost.** None.

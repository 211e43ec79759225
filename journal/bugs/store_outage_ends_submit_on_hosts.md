# An outage of the store ends `submit --hosts`

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** The hosts rebooted while the store was down, and the command exited with 2.

**Cause.** A `train` that has never reached its store takes silence for wrong settings.

**Fix.** A submitted coordinator or pod waits with no limit, since the trial has reached that store. A refusal still ends it.

**Test.** `test_a_submitted_coordinator_waits_for_a_store_that_is_down` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

# A remounted disk ended `train` with a traceback

**Found by** an independent test of the core.

**How it showed.** The last step was committed, and the command exited with 1.

**Cause.** Closing the lock's file fails on a FUSE mount that has died.

**Fix.** That error is ignored, for pins too.

**Test.** `test_a_lock_on_a_disk_that_has_been_remounted_is_given_up_quietly` in `tests/commits/test_later_commands.py`.

**Cost.** None.

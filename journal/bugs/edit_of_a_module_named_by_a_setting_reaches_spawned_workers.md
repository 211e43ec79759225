# Spawned workers import an edit by a computed name, or after files were moved

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** Both runs exited with 0, and summed 120060 for 180.

**Cause.** [Children got the texts](edit_reaches_a_running_job_through_spawned_workers.md), but still found their modules on the disk.

**Fix.** They install the same finder as the batch loader.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** None.

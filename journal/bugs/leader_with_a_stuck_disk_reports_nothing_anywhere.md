# A leader with a stuck disk reported nothing anywhere

**Found by** an independent test of the core.

**How it showed.** On local disks, 243 of 346 steps were in no machine's history.

**Cause.** Standbys were sent only what the leader had read back from its own file, or what its disk had refused.

**Fix.** They are also sent each line that has waited for 2 s.

**Test.** `test_events_that_a_stuck_disk_holds_up_still_reach_the_standbys` in `tests/runtime/test_held_up_writer.py`.

**Cost.** One more thread in a coordinator.

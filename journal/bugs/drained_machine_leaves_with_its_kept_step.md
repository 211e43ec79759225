# A drained machine left with the only copy of its kept step

**How it showed.** Found by an independent test. On local disks, a machine that was drained during a recovery was let go after 2 s, however near the rescue was. A stop that followed could not commit the reported steps.

**Cause.** The wait was brief so that the copies are handed over in time. That suits a long replay, and not a step that only has to be written.

**Fix.** The machine stays, up to the stall limit, for as long as the machines that are there can begin from the kept step. That step is then rescued even if a replay would be quicker.

**Test.** `test_a_drained_machine_stays_until_its_kept_step_is_committed` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** Its hand-over begins later, by the workers' start and a save. With no slots it still waits only 2 s.

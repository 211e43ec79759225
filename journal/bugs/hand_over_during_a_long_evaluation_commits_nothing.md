# A hand-over during a long evaluation committed nothing

**Found by** an independent test of the core.

**How it showed.** The leader exited with 143, with step 59 reported and step 30 committed.

**Cause.** It left after `--stall-limit`, whatever it was waiting for. A long step or a slow save met the same deadline.

**Fix.** A hand-over now waits as a drain does, and gives up only for a batch or a disk that is stuck, or after four failed saves.

**Test.** `test_a_hand_over_waits_for_…` in tests/runtime/test_leaving.py and tests/simulation/test_planned_ends.py.

**Cost.** None.

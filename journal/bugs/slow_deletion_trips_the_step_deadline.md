# A slow deletion counted against the step's deadline

**How it showed.** Found by an independent test of [the ledger of room](../room.md). With the documented room, `--step-deadline 5` and deletions of 6 s, workers were blamed for a stuck step.

**Cause.** The steps waited for a save that was held for its room, and a deletion moves no bytes.

**Fix.** The deadline does not run while the oldest save is held. The leader bounds that wait.

**Test.** `test_a_save_that_waits_for_a_slow_deletion_is_no_stuck_step` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** A step that does hang meanwhile is found up to 20 s later.

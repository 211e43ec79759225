# The step deadline ended a run whose saves were only slow

**How it showed.** Found by an independent test. With `--step-deadline 10` and saves of 16 s, a stop aborted its own save three times, and committed nothing.

**Cause.** Only a step or a grant counted as progress. A machine that waits for another's save has no progress of its own at all.

**Fix.** The loops that move bytes count them (`system/transfers.py`). Each status says whether any have just moved, and the leader tells every machine.

**Test.** `test_the_step_deadline_does_not_run_while_a_save_moves_on_any_machine` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** A step that is truly stuck is found only once the open saves and the healing have ended.

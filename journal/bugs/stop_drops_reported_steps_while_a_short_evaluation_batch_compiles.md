# A stop dropped reported steps while an evaluation's short batch was compiled

**How it showed.** Found by an independent test. A new leader that had to run steps again for a stop gave them all up at the first evaluation with a short last batch, and exited with 1.

**Cause.** Any wait for the compiler counted as a stuck batch, which ends a stop's evaluation at once.

**Fix.** While steps are owed, an evaluation's batch gets the stall limit, as a step's does.

**Test.** `test_a_stop_gives_up_no_reported_step_for_an_evaluation_that_is_being_compiled` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** A stop may wait that long. A compilation that takes longer still ends it with the steps so far.

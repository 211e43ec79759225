# An open run's loop did not see what `make` had set

**Found by** an independent test of the clients.

**How it showed.** `run.step()` padded left, and `run.step(batch(1))` right.

**Cause.** All of `make` was undone outside the wall.

**Fix.** Its numbers and texts stay in place while the run is open.

**Test.** `test_the_loop_of_an_open_run_sees_what_make_has_set`.

**Cost.** None for a step.

# Ctrl-C committed nothing while an evaluation waited for data

**Found by.** An independent test of stress and hangs.

**How it showed.** 19 reported steps were lost.

**Cause.** Workers waited inside the step, and nobody else knew of the wait.

**Fix.** A leader that is stopping makes its grant of evaluation batches final once one is 6 s late. See [the design](../one-feed.md).

**Test.** `tests/inspecting/test_feed.py`: `test_a_stop_gives_up_an_evaluation_whose_batch_is_stuck`.

**Cost.** That evaluation is not made, and an event says so.

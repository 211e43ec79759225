# A call before the first step sees what that step creates

**Found by** a review of the fixes for Python's state.

**How it showed.** A function that used an average of the weights, if there was one, got zeros.

**Cause.** Evaluations and calls were recorded only after two steps.

**Fix.** They are also recorded before the first, and the count of steps selects.

**Test.** `test_before_the_first_step_nothing_sees_what_that_step_creates` in `tests/torch/test_python_state.py`.

**Cost.** One more recording of each.

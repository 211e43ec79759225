# An evaluation freezes NumPy's random numbers

**Found by** an independent review of the design.

**How it showed.** 200 batches got one noise level.

**Cause.** An evaluation was recorded with none of the step's checks.

**Fix.** One function records everything, and refuses this. [The design](../pytorch-wall.md).

**Test.** `test_an_evaluation_that_would_differ_from_call_to_call_is_refused` in `tests/torch/test_python_state.py`.

**Cost.** None for a step.

# A skipped step returns the optimizer's result

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `scaler.step(optimizer) is not None` was always true.

**Cause.** A result cannot be selected against None.

**Fix.** The run ends if such a step has to be skipped.

**Test.** `test_a_skipped_step_whose_optimizer_returns_something_ends_the_run` in `tests/torch`.

**Cost.** None for a step.

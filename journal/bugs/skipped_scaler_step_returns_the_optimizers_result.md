# A skipped step returns the optimizer's result

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `scaler.step(optimizer) is not None` was always true.

**Cause.** A result cannot be selected against None.

**Fix.** [The step is recorded both ways.](logging_hook_ends_the_run_when_scaler_skips_step_1.md) The first fix ended the run.

**Test.** `two_own_optimizers_skip_their_first_steps` in `tests/torch`.

**Cost.** None for a step.

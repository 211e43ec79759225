# A hook that logs ends the run if the first step is skipped

**Found by** an independent test of the PyTorch fixes.

**How it showed.** The run ended at step 1.

**Cause.** Undoing by snapshot cannot select between None and a tensor.

**Fix.** Such a scalar is NaN after a skipped step, so only code that computes with it ends the run. A test with `is None` still differs from eager PyTorch's then. A trial would find that, but was not tried.

**Test.** `note_in_a_hook_of_a_skipped_first_step` in `tests/torch`.

**Cost.** None for a step.

# An enum in a batch ended the run without a line

**Found by** an independent test of PyTorch jobs that keep Python state.

**How it showed.** A member that changed at batch 30 ended the run after three tries, with no line of the job. Any member of an `IntEnum` gave "module 'torch' has no attribute 'object'".

**Cause.** A batch of another form was an ordinary error, which is tried again. An `IntEnum` passed for a number.

**Fix.** It is a broken rule, which ends the run at once, and names the line of `batch`. An `IntEnum` is a constant, as any other enum is.

**Test.** `test_an_enum_that_changes_ends_the_run_at_once` in `tests/torch/test_batch_parts.py`.

**Cost.** None.

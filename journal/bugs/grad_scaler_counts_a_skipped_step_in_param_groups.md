# A skipped step is counted

**Found by** an independent test of the PyTorch front end.

**How it showed.** A bias correction counted steps that had overflowed.

**Cause.** [As for hooks](grad_scaler_runs_the_hooks_of_a_skipped_step.md).

**Fix.** The same.

**Test.** `counter_in_a_hook_of_a_skipped_step` in `tests/torch/stateful_jobs.py`.

**Cost.** One select for each number.

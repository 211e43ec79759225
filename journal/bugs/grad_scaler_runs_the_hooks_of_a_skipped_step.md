# A skipped step runs its hooks

**Found by** an independent test of the PyTorch front end.

**How it showed.** An average in a hook became NaN at the first overflow.

**Cause.** Only the optimizer's parameters and the tensors of its state were put back.

**Fix.** Every tensor and number that a snapshot finds is selected. A change that cannot be selected ends the run if that step has to be skipped.

**Test.** `average_in_a_hook_of_a_skipped_step` in `tests/torch/stateful_jobs.py`.

**Cost.** One select for each further tensor.

# A fork skipped the initialisation of a new average

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** The average stayed at the untrained weights if its flag was a global. With `AveragedModel`, the run ended.

**Cause.** [The fork's first step](fork_starts_lazy_optimizer_state_at_zero.md) took back only flags beside a lazy leaf, and foresaw counters as in the third step.

**Fix.** A new leaf also needs that step if the first step overwrites it, or if Python branches on it. All flags are taken back, unless that would change a saved leaf by itself. `--init-from` is refused for a leaf that the step would create.

**Test.** `tests/torch/test_unmade.py`.

**Cost.** None for a step.

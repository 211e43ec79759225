# A fork began lazy state at zero

**Found by** an independent test of the core.

**How it showed.** A fork that unfroze a layer under Lookahead lost that layer's weights in five steps.

**Cause.** The first step was the one with `steps == 0`.

**Fix.** The next step is recorded by itself, with the missing variables as `make` has left them, and a flag in the state selects it (`unmade.py`). Reusing the first step's recording lost, since that also restarts the saved counters. If the recording ignores a saved leaf or reads a missing one, the job is refused.

**Test.** `tests/torch/test_unmade.py`.

**Cost.** Such a fork has one more scalar for each new leaf. One with Adam has none.

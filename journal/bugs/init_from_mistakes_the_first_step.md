# `--init-from` mistook the first step

**Found by** an independent test of the core.

**How it showed.** Loaded momentum was thrown away, or a lazy copy of the weights was zero.

**Cause.** [The same as for a fork.](fork_starts_lazy_optimizer_state_at_zero.md)

**Fix.** Weights with no lazy leaf do not bring `steps`. Weights that have some must have all, and `steps`, or are refused.

**Test.** `test_weights_decide_whether_the_run_takes_a_first_step`.

**Cost.** None for a step.

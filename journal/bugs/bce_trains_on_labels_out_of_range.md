# `BCELoss` trained on labels of 255

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** The run committed a loss of -219, where eager PyTorch raises an error.

**Cause.** PyTorch's decomposition lacks its kernel's checks.

**Fix.** The step makes them. `bernoulli`, `poisson` and `normal` lacked theirs too.

**Test.** `test_a_value_that_eager_pytorch_rejects_fails_the_step`.

**Cost.** One reduction of booleans for each such call.

# `BCELoss` trained on labels of 255

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** The run committed a loss of -219, where eager PyTorch raises an error.

**Cause.** PyTorch's decomposition lacks its kernel's checks.

**Fix.** The step makes them. `bernoulli`, `poisson` and `normal` lacked theirs too.

**Test.** `test_a_value_that_eager_pytorch_rejects_fails_the_step`.

**Cost.** One reduction of booleans for each such call.

**What an independent test of the fix found.** The exact check ended a valid run, because a pooled mask of ones came to 1.0000001. It now allows 16 roundings.
The test is `test_a_mean_of_ones_is_a_probability_however_it_is_rounded`.

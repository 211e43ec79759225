# `gumbel_softmax` gave NaN once in 8 million draws

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** With a million logits a step, the run ended with a NaN at step 16.

**Cause.** JAX's exponential can be exactly 0.

**Fix.** It has the least value of PyTorch's CUDA kernel. Of the other samplers, `uniform_` could round up to its open end in 16 bits, `randint` favoured the lower half of a wide range, and `poisson` stopped at 2^31. The first two are corrected, and the last fails the step.

**Test.** `test_samplers_keep_out_the_ends_that_pytorchs_do`.

**Cost.** `rand` in 16 bits, and `randint` over more than 65,536 numbers, give other bits than before.

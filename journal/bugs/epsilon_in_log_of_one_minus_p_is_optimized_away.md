# `log(1 - p + 1e-8)` lost its epsilon

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** A hand-written cross-entropy gave NaN when a sigmoid first reached 1.

**Cause.** XLA joins the two constants, and `1 + 1e-8` is 1.

**Fix.** A computed term passes a `reduce_precision` of its own width before any known term is added to it. XLA fuses that, and does not see through it. `maximum(x, -inf)` was tried, and XLA removes it. Adding it while recording made Adam's first step unlike the later ones, since its moments are known zeros, so it is added as the calls are handed to JAX. A barrier would store the array. Fencing every sum would keep gradients from being summed in parts. Float16 is left out, since the operation would flush its subnormals; a Python number is added to it in float32, between two casts. Constants of a product can still be joined, which changes a last bit.

**Test.** `test_two_constants_of_a_sum_are_not_joined`.

**Cost.** The programs of most PyTorch jobs change, so an earlier run resumes with `--allow-change program`.

# A NaN reaches other results than in eager PyTorch

**Found by** running PyTorch's operator samples with one NaN in each: `python -m tests.torch.ops.opinfo --dtypes float32 --samples 2 --edge nan`.

**How it showed.** 23 functions differ: factorizations, `grid_sample`, `searchsorted`, `pdist`, two margin losses, and the gradients of transposed convolutions, max pooling and clipped activations. The sweep ended early, when eager PyTorch's own `eig` aborted on a NaN.

**Cause.** They are written with other selections and products than PyTorch's kernels.

**Fix.** None was tried yet. The sweeps with infinities and extremes were not run.

**Test.** `test_every_operator_spreads_a_nan_as_eager_pytorch_does` is expected to fail.

**Cost.** None.

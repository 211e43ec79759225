# A NaN or an infinity reached other results than in eager PyTorch

**Found by** running PyTorch's operator samples with one such value in each: `python -m tests.torch.ops.opinfo --dtypes float32 --samples 2 --edge nan`, and the same with `inf`, `-inf`, `max` and `min`.

**How it showed.** `inv` and `solve` of a matrix with a NaN gave numbers that looked sound. `ctc_loss` was NaN if a class was masked with minus infinity. One NaN in an image's first pixel reached every sample outside it. Margin losses, max pooling, `smooth_l1_loss`, `slogdet` and the gamma functions differed too.

**Cause.** They were written with other selections and products than PyTorch's kernels.

**Fix.** Each now selects as the kernel does. Three kinds remain, which the manual lists. Eager PyTorch has no one answer for two: among 65 NaNs, `relu6` gives the first a gradient of 0 and the last 1, and one NaN reaches 18 weights of a transposed convolution with oneDNN and 32 without. Others are undefined, such as an infinity cast to an integer. For the third, an overflow inside `std`, `cdist` or a norm at 3e38, we tried no fix. The sweeps left out `eig`, which aborts eager PyTorch, `lstsq` and `matrix_exp`, and all but the first left out what rests on singular values.

**Test.** `test_the_layers_of_networks_treat_an_edge_…` in `tests/torch/ops/test_operators.py`, and `test_ctc_loss_takes_…` and `test_a_clipped_nan_…` in `test_edges.py`.

**Cost.** Max pooling of 8x32x56x56 with its gradient takes 62 to 70 ms of a busy core, against 20 to 25, because a second pass finds each window's last NaN. A sum of padded slices took 39 to 52, but needs an operation for each element of a window. A scatter took 10, but cannot be split along an image.

# `grid_sample` and the margin losses had wrong gradients at their kinks

**Found by** reading the translations that let JAX differentiate one of PyTorch's decompositions.

**How it showed.** A warp by whole pixels with `padding_mode="border"` or `"reflection"` gave the grid a gradient at the border, where eager PyTorch gives none. So did a margin that was just met. `multilabel_margin_loss` also counted class 0 as a label wherever a row's labels had ended.

**Cause.** JAX splits a gradient at a tie, and PyTorch's kernels do not. PyTorch's decomposition of the last loss does not mask those terms.

**Fix.** All three have translations of their own, so JAX differentiates no decomposition any more. `--edge whole` rounds every sample to whole numbers, and found no other kink.

**Test.** `test_a_warp_by_whole_pixels_…`, `test_a_margin_that_is_just_met_…` and `test_the_end_of_a_rows_labels_…` in `tests/torch/ops/test_edges.py`.

**Cost.** None was measured.

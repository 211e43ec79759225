# A mask of integers was added to attention's scores, and `ctc_loss` refused lists

**Found by** an independent test of assumptions about PyTorch, as leads.

**How it showed.** A tokenizer's mask of 0 and 1 hid nothing, where eager PyTorch raises. `F.ctc_loss` with its lengths in lists failed with "its data is not allocated yet".

**Cause.** Our attention took whatever is not boolean for a bias. PyTorch's mean over CTC losses writes the lengths straight into a new tensor's memory.

**Fix.** The mask is refused, and the lengths become tensors first. A matmul of two dtypes, which eager PyTorch also refuses, still runs, since it has only one meaning.

**Test.** `test_a_mask_of_integers_…` and `test_ctc_loss_takes_the_mean_…` in `tests/torch/ops/test_edges.py`.

**Cost.** None.

# On GPUs, fused attention made and lost NaNs

**Found by** a review of the limits that the manual listed.

**How it showed.** A query whose scores were near a finite mask value got NaN, and a NaN in a hidden value could vanish.

**Cause.** cuDNN gives a masked key no weight at all, whatever the fill.

**Fix.** [Plain code no longer gets cuDNN](k06_cudnn_rounds_plain_attention.md). The loop skips a block only if its weights are exactly zero and the operands are finite.

**Test.** `test_no_nan_appears_or_vanishes` in `tests/accelerators/test_exact_attention.py`.

**Cost.** See that page.

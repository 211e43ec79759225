# A fused AdamW lost its weight decay in bfloat16

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** With a decay of 1, the weights were 13% off after 400 steps.

**Cause.** `fused` was turned off, and the plain code rounds after each operation.

**Fix.** A fused Adam, SGD or Adagrad runs the plain code on float32 copies, and rounds once. Adagrad cannot be compared bit for bit on a CPU, where PyTorch's fused kernel rounds the learning rate to bfloat16.

**Test.** `test_a_fused_optimizer_rounds_once`.

**Cost.** None.

# `max(a, b) + min(a, b)` of two heads was refused

**Found by** an independent test.

**How it showed.** 0.3.0 trained it as eager PyTorch does, and later code refused it under AdamW.

**Cause.** On a tie both choose `a`, so the other head's gradient may be None. Only plain SGD could take such a gradient.

**Fix.** [PyTorch's update is undone](../branches.md#max-and-min) for a weight that the pass has not reached.

**Test.** `test_a_weight_whose_gradient_is_none_is_not_updated`, with ties and eleven optimizers. It replaces a test that expected the refusal.

**Cost.** A selection for each such weight and its state, which also gets a step count of its own.

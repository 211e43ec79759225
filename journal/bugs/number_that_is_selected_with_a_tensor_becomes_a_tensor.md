# A choice between a tensor and a number is always a tensor

**Found by** an independent test of the observed branches.

**How it showed.** After `extra = t if test else 0.0`, `total = extra; total += 1` changed `extra` too. `torch.is_tensor` was always true, and `1 - min(t, 0.9999999)` lost its digits.

**Cause.** One object has to stand for both, and it has the tensor's dtype.

**Fix.** `+=` and its like give a new tensor, and the use of the old one is refused.

**Still open.** The class and the digits. Refusing the question of its class would refuse `x.item() if torch.is_tensor(x) else x`, which is right. A float64 result would change the dtype of every loss with a hinge.

**Test.** `adds_to_a_tensor_or_a_number`, and the expected failure `test_a_number_that_is_chosen_over_a_tensor_stays_a_number`.

**Cost.** A copy of a scalar.

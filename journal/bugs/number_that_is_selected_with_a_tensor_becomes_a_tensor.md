# A choice between a tensor and a number is always a tensor

**Found by** an independent test of the observed branches, also as `min_with_a_bfloat16_tensor_rounds_its_number` and `result_of_max_is_never_its_operand`.

**How it showed.** After `extra = t if test else 0.0`, `total = extra; total += 1` changed `extra` too. `torch.is_tensor` was always true, and `1 - min(t, 0.9999999)` lost its digits. `min(bfloat16_scalar, 0.999)` was 1, and `loss is max(losses)` was never true.

**Cause.** One object has to stand for both, and it has the tensor's dtype.

**Fix.** `+=` and its like give a new tensor, and the use of the old one is refused. The result gets the narrowest dtype that holds the number, and 1 minus it, to four digits. A test with `is` is refused, as for a computed number.

A question about [its class](../branches.md#the-class-of-a-choice) is answered by the choice's condition, or refused. `if torch.is_tensor(x): loss += x` is now refused, as any branch that writes to a tensor with a gradient is.

**Test.** `adds_to_a_tensor_or_a_number`, `asks_which_has_won`, `test_a_number_that_is_chosen_over_a_tensor_keeps_its_digits`, and `test_a_number_that_is_chosen_over_a_tensor_stays_a_number`.

**Cost.** A copy of a scalar.

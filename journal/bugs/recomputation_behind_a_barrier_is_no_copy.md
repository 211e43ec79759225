# What a backward pass computed again behind the user's barrier did not count as a copy

**How it showed.** In an independent review with disturbed bits, a `custom_vjp` put its residuals through `lax.optimization_barrier`, as hand-written recomputation must, and tested `h_again == saved_maximum`.
The gradient was 38% off, and a saved mask that guarded a root gave NaN. Both were right without the barrier.

**Cause.** Since [the barrier's own fix](optimization_barrier_dropped.md), each float behind it is stored by an operation that value numbering took for a new value.

**Fix.** A stored value that no forward operation reads gets its operand's number, unless it repeats a barrier of the forward pass.

**Test.** `test_what_a_backward_pass_computes_again_behind_the_users_barrier_is_a_copy` in `tests/passes/test_meetings.py`.

**Cost.** Such a step saves the values that meet, as it would without the barrier. Not measured.

**What failed.** Seeing through every barrier would let `(x + m) - m` stand in for `barrier(x + m) - m`. What the forward pass computes on both sides of one needed [another fix](forward_pass_computes_a_value_twice.md).

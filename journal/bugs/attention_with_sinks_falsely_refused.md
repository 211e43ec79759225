# Attention with sinks was refused at four times the memory that it needs

**How it showed.** `attention_with_sinks_falsely_refused`: "needs 22.0 GB", although the same step with more float32 fits in 5.3 GB.

**Cause.** The proposal tiled the largest temporary along the keys, its longest dimension. The softmax has one more column, so it could not join that loop, and no later loop may overlap an earlier one.

**Fix.** A loop is proposed only if it takes in at least 80% of the memory that a loop along another dimension would.

**Test.** `test_a_loop_takes_in_a_softmax_that_is_wider_than_the_largest_temporary` in `tests/passes/test_tiling.py`.

**Cost.** Not measured. No golden plan changes.

# Convolutions, `ragged_dot` and kernels rounded each share of a sum

**How it showed.** `narrow_partials_beyond_matmuls`: where the halves of a batch cancel, weight gradients were 100% off in bfloat16, and NaN in float16.

**Cause.** That of [matmuls](float16_matmul_overflows_in_its_shares.md). A Pallas kernel also casts its float32 accumulator to its output's type by itself.

**Fix.** The same rule. A kernel whose sum is split is traced again with a float32 output, and without the casts of its running total
(`rules/pallas/wide_terms.py`). The totals of a split cumulative sum are float32 too.

**Test.** `test_shares_of_devices_are_not_rounded` and `test_the_totals_of_a_split_cumulative_sum_are_not_rounded` in `tests/rules/test_partial_sums.py`.

**Cost.** As for matmuls. Such a kernel's output block is twice as large.

**What failed.** The trial refused to split such a kernel. That would have stopped the gradients of grouped matmuls from being split by rows, so it was not taken.

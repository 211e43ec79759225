# A user's lowering that rejects float32 ended the compilation

**How it showed.** A kernel that takes only bfloat16 raised its own error when a plan split its sum, since [partial sums are float32](users_primitive_with_narrow_result_refused.md).

**Cause.** `rule_for` tried the wide types only on the primitive's abstract evaluation, which often accepts any type, and not at all if the rule had a `lower`.

**Fix.** It also traces the rule's code in the wide types and lowers it, for every platform if the primitive has a lowering for any accelerator. If that fails where the narrow types work, the sum is not split.

**Test.** `test_a_primitive_whose_lowering_rejects_float32_is_split_only_in_other_ways` and `test_a_narrow_sum_is_split_if_the_lowerings_for_all_platforms_take_float32` in `tests/rules/test_adding_a_rule.py`.

**Cost.** Such a primitive may need more memory. Planning lowers each user's primitive that sums 16-bit floats a few more times. Not measured.
A lowering that hands float32 to a foreign kernel without looking cannot be noticed.

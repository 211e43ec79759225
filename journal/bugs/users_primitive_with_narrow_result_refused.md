# A user's primitive with a 16-bit result was refused

**How it showed.** An independent review gave a quantized matmul, whose result is always bfloat16, the one-line rule of docs/internals/adding-a-rule.md.
Once partial sums were float32, any plan that split its sum ended with "made blocks bf16 in place of f32", and no change to the rule's `lower` applied, since it had none.

**Cause.** Terms are made by giving the primitive float32 operands. That assumes that its result's type follows theirs.

**Fix.** `rule_for` traces a user's primitive on the wide types. If it refuses them, or still returns a narrow result, the splits that would leave it partial are forbidden.
Accepting its rounded terms would have brought back the wrong sums.

**Test.** `test_a_primitive_that_always_rounds_its_sum_is_split_only_in_other_ways` in `tests/rules/test_adding_a_rule.py`.

**Cost.** Such a primitive is split only along its other factors, across devices and microbatches alike, so it may need more memory. Not measured.

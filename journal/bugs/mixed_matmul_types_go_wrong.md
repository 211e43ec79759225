# Two matmuls of mixed types crashed or were wrong

**How it showed.** `mixed_matmul_types_go_wrong`: int8 by int4 with an int16 result died with `TypeError`, and floats with an int32 result gave 0 for 1.

**Cause.** Operands narrower than a byte were widened to 32 bits, but the result was not. And each device truncated its share of the floats before they were added.

**Fix.** The result is widened with the operands. Floats are added up as floats, and converted once the sum is complete (`rules/fallbacks.py`).

**Test.** `test_a_matmul_of_mixed_types_converts_only_its_complete_result` in `tests/rules/test_partial_sums.py`.

**Cost.** A 16-bit operand of a matmul with a 4-bit one is widened too. Not measured.

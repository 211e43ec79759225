# Products of two parts of an array can miss a tie (open)

**How it showed.** Next door to [the fix for a row at a fixed index](fixed_index_misses_its_own_array.md). Where neighbours are equal, `t[1:] * m[1:] - t[:-1] * m[:-1]` and `t[1:] * 1.3 + t[:-1] * -1.3` miss zero by a last bit,
so a root of either can be NaN. It needs no rewrite. Eager JAX is right. `diff(t * m)` is exact.

**Cause.** XLA leaves one product unrounded in a fused multiply-add. Products of two parts are stored only if they are subtracted, and differ in one factor.

**Fix.** None has landed.

**Test.** The cases "two sliced factors" and "a sum" of `test_products_of_parts_of_an_array_keep_its_ties` in `tests/passes/test_meetings.py`, which are expected to fail.

**Cost.** None.

**What failed.** Counting every `slice` as a selection cures both cases, but ordinary models pay for it. The first form is that of a rotary embedding, `x[:n] * cos - x[n:] * sin`, with both factors
cut from one table, and the second is that of a filter. Only the data says whether they tie. So that trial stores more activations in `decoder`, `decoder_unrolled`, `gqa_lm` and `state_space`, and fails the golden tests
of `decoder` and `state_space`. The tiny `state_space` holds 0.5% more. The full-size `decoder` and `gqa_lm` keep their peak and their traffic, but every run of theirs would be another program.
Neither the time of a step nor the published models were measured with it, and so it was left out. A rule for sums whose constants have opposite signs was not tried.

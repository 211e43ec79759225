# Products of two parts of an array could miss a tie

**How it showed.** Next door to [the fix for a row at a fixed index](fixed_index_misses_its_own_array.md). Where neighbours are equal, `t[1:] * m[1:] - t[:-1] * m[:-1]` and `t[1:] * 1.3 + t[:-1] * -1.3` missed zero by a last bit,
so a root of either could be NaN. So did `t[1:] * c1 - t[:-1] * c2` for separate but equal constants, and `t[1:] * 1.3 - t[:-1] * 1.3` for `t = floor(x)`. It needed no rewrite. `jax.jit` gives the same, and eager JAX is right.

**Cause.** XLA leaves one product unrounded in a fused multiply-add. Products of two parts were stored only if they were subtracted, and differed in one factor.

**Fix.** `passes/like_products.py` replaces that rule. Two products that are added or subtracted are stored if each factor of either has a match in the other. Factors match if they rearrange one array,
apply one function of up to four steps to factors that match, or are constants with the same magnitude in some place. Signs are ignored, and a sum of two real squares is left out. Nothing matches `cos(a)` with `sin(a)`, or 0.7 with 0.3.
Separate arguments that only happen to hold equal numbers do not match either. No value meets itself there, and the result is rounded as under `jax.jit`.

**Test.** The last nine cases of `test_products_of_parts_of_an_array_keep_its_ties` in `tests/passes/test_meetings.py`. The three `test_nothing_is_stored_for_…` beside it guard the cost.
The one for a rotation used to cut its cosines and sines from one table. That is the very form of "two strided factors", so it now computes them apart, as the examples do.

**Cost.** A step with such products stores them, and its run needs `--allow-change program` once. The rule finds none in the examples, and no golden file changed. It does find them in a rotary embedding that cuts its
cosines and sines from one table. The 18B `decoder` on 64x8, rewritten in that way, kept its peak and its traffic to the byte, and its predicted step grew by 0.007%. No step was timed, and the README's published models were not planned again.

**What failed.** Counting every `slice` as a selection cures the first two cases, but stores more activations in `decoder`, `decoder_unrolled`, `gqa_lm` and `state_space`, so every run of theirs would be another program.

# Products of two parts of an array could miss a tie

**How it showed.** Next door to [the fix for a row at a fixed index](fixed_index_misses_its_own_array.md). Where neighbours are equal, `t[1:] * m[1:] - t[:-1] * m[:-1]` and `t[1:] * 1.3 + t[:-1] * -1.3` missed zero by a last bit,
so a root of either could be NaN. So did `t[1:] * c1 - t[:-1] * c2` for separate but equal constants, and `t[1:] * 1.3 - t[:-1] * 1.3` for `t = floor(x)`. It needed no rewrite. `jax.jit` gives the same, and eager JAX is right.

**Cause.** XLA leaves one product unrounded in a fused multiply-add. Products of two parts were stored only if they were subtracted, and differed in one factor.

**Fix.** `passes/like_products.py` replaces that rule. Two products that are added or subtracted are stored if each factor of either has a match in the other. Factors match if they rearrange one array,
apply one function of up to four steps to factors that match, or are constants with the same magnitude in some place. Signs are ignored, and a sum of two real squares is left out unless it reads an array behind such products. Nothing matches `cos(a)` with `sin(a)`, or 0.7 with 0.3.
Separate arguments that only happen to hold equal numbers do not match either. No value meets itself there.

**Test.** The last nine cases of `test_products_of_parts_of_an_array_keep_its_ties` in `tests/passes/test_meetings.py`. The three `test_nothing_is_stored_for_…` beside it guard the cost.
The one for a rotation used to cut its cosines and sines from one table. That is the very form of "two strided factors", so it now computes them apart, as the examples do.

**Cost.** A step with such products stores them, and its run needs `--allow-change program` once. The rule finds none in the examples, and no golden file changed. It does find them in a rotary embedding that cuts its
cosines and sines from one table. The 18B `decoder` on 64x8, rewritten in that way, kept its peak and its traffic to the byte, and its predicted step grew by 0.007%. No step was timed. The README's published models [all still fit](../plans.md#the-readmes-figures), and Hugging Face's Llama 70B sends 2.8% more.

**Review.** An independent review found two faults that the rule had brought, and mended both. A factor that compares constant keys crashed the compiler (`test_the_factors_of_two_products_may_compare_constant_keys`).
And `x * x2 + y * y2` was stored while `x ** 2 + y ** 2` was not, so they differed at a tie where `jax.jit` has them equal (`test_a_sum_of_squares_is_rounded_like_…`). Such squares are now stored too.
It measured more costs, against 8c232e7d on three devices. The smallest plan for `abs(a[:, None] * b - a * b[:, None]).sum()` grew from 5.4 to 12.5 MB, and that for `u[1:] * k[1:] - u[:-1] * k[:-1]` from 4.0 to 5.4 MB, so a cap between
those now refuses them. Without a cap, a dot product of all pairs that is written by components holds 2.9 times as much. The search is quadratic in the products that one array stacks: an unrolled RNN of 600 steps
with a loss on `diff` of its states took 37 s to plan, against 28 s, and one of 200 steps took no longer.

**Still open.** Both cases of `test_longer_sums_of_products_keep_their_ties` are expected to fail. In `t[2:] * c - 2 * (t[1:-1] * c) + t[:-2] * c` no two like products are the operands of one sum. That missed before too,
and `jax.jit` misses it. In `f(t, t) - f(t, copy)` only the first call's products are stored, so this rule brought that miss, and `jax.jit` is exact. No fix was tried for either. Nothing in a program says which separate
arrays are equal, so only storing every product that is added would close the second. The rule stays, because a root of a difference of neighbours is a far likelier formula than that one.

**What failed.** Counting every `slice` as a selection cures the first two cases, but stores more activations in `decoder`, `decoder_unrolled`, `gqa_lm` and `state_space`, so every run of theirs would be another program.

**Ended** by [rounding every product](../rounded-products.md), which replaced the rules above.

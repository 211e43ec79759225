# An array can miss a row of its own that is taken at a fixed index (open)

**How it showed.** In an independent review of [the fix before](sliced_argument_misses_its_own_maximum.md). `sqrt(t * 1.3 - t[0] * 1.3)` is NaN for a sorted `t`, and `t * t - t[0] ** 2` misses zero in its first row.
It needs no mesh and no rewrite, and the first difference misses zero for an activation too. `jax.jit` gives the same, and so did b72e954f. Eager JAX is right. A row that `argmin`, `sort` or `top_k` chooses held.

**Cause.** `_Forks._selects` does not count a `slice` as a selection. So the products are not stored, and XLA leaves one of them unrounded.

**Fix.** None has landed. A trial lets `_Forks._selects` count a `slice` that cuts a dimension down to one element. It cured every case above, passed the golden tests and `tests/passes/test_meetings.py` on JAX 0.10.2,
and added at most 128 bytes to the peaks of 16 small, ordinary steps. It came too late for an attack of its own, and for the campaign of fuzzed models. It does not reach a longer slice.

**Test.** `test_the_product_of_an_array_meets_that_of_its_first_row` in `tests/passes/test_meetings.py`, which is expected to fail.

**Cost.** None.

**What failed.** Counting every `slice` cured the cases too, but failed at least four of those tests.

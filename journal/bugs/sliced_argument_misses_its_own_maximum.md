# In microbatches, an argument can miss its own maximum (open)

**How it showed.** In an independent review of [the fix before](argument_or_gradient_misses_its_own_maximum.md). With microbatches, `sqrt(x * 1.3 - x.min(0) * 1.3)` is NaN if `x` is the batch itself.
So is the like for a transposed weight that is cut into microbatches. `jax.jit` gives the same NaN, and so did b72e954f. Activations and gradients held.

**Cause.** One loop finds the minimum, and a second one cuts the argument again. `_SparedForks` counts a cut as a selection, and reports no meeting of two selections. So the products are not stored,
and XLA leaves one of them unrounded.

**Fix.** None has landed. A trial lets two selections of an argument meet in a sum or a difference, by `~other.pooled | self._exact_bits` in `_SparedForks._joined`. It cured every case above.
It came too late for an attack of its own, and for the campaign of fuzzed models.

**Test.** `test_the_square_of_an_argument_meets_that_of_its_maximum_in_microbatches` in `tests/passes/test_meetings.py`, which is expected to fail.

**Cost.** None.

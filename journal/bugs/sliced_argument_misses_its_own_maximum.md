# In microbatches, an argument could miss its own maximum

**How it showed.** In an independent review of [the fix before](argument_or_gradient_misses_its_own_maximum.md). With microbatches, `sqrt(x * 1.3 - x.min(0) * 1.3)` is NaN if `x` is the batch itself.
So is the like for a transposed weight that is cut into microbatches. `jax.jit` gives the same NaN, and so did b72e954f. Activations and gradients held.

**Cause.** One loop finds the minimum, and a second one cuts the argument again. `_SparedForks` counted a cut as a selection, and reported no meeting of two selections. So the products were not stored,
and XLA left one of them unrounded.

**Fix.** Two selections of an argument now meet in a sum or a difference.

**Test.** `test_the_square_of_an_argument_meets_that_of_its_maximum_in_microbatches` in `tests/passes/test_meetings.py`.

**Cost.** Such a step stores a few more temporaries, and its run needs `--allow-change program` once.

**Review.** An independent review found no regression, and [an older fault next door](fixed_index_misses_its_own_array.md). Of 16 small steps that combine slices or gathers of one array, 13 store the same as before.
Two, which blend gathered rows, hold 128 bytes more, and one holds 9% less. The README's plans [kept their figures](../plans.md#the-readmes-figures).

# A large argument or a gradient could miss its own maximum

**How it showed.** In an independent review of [the fix before](custom_backward_pass_misses_its_own_maximum.md). `sqrt(abs(e).max(0) ** 2 - e * e)` was NaN if `e` was a weight or a gradient,
and so was `sqrt(w * 1.3 - w.min(0) * 1.3)` for a weight. `jax.jit` gives the same NaN, but docs/rewrites.md promises otherwise, and for an activation it held.

**Cause.** XLA fuses the product into the difference, which leaves it unrounded on that side alone. The analysis that stores such terms followed neither gradients, since every clipped gradient meets the norm of them all,
nor large arguments, whose bits are fixed.

**Fix.** `_SparedForks` follows both, and reports only a sum or a difference of their elements and their own statistic. An argument is followed only through products and exact operations.
The first analysis is unchanged, so this only adds stores.

**Test.** `test_the_square_of_an_argument_or_a_gradient_meets_that_of_its_maximum` and `test_a_gradient_is_not_stored_for_clipping_by_its_norm` in `tests/passes/test_meetings.py`.

**Cost.** A second walk over the graph. A step in which they meet stores a few more temporaries, and its run needs `--allow-change program` once: `optax.centralize` is one. Twelve other optimizers,
the golden plans, and those of the 18B decoder, MaxText's Llama 8B and Hugging Face's did not change.

**What failed.** Following arguments through every operation changed what one fuzzed model in six stores, mostly at a residual connection on the step's input.

**Review.** An independent review found no regression, and [one case that this fix misses](sliced_argument_misses_its_own_maximum.md). Of 27 plans with weight normalization, quantised weights, Muon, Shampoo and the like,
one grew, by 0.2%, and two shrank. Answers held under caps, in microbatches and in stages. The search for such meetings takes up to about twice as long as before, and grows no faster with the graph.

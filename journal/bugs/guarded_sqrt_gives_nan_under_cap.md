# A saved mask guarded a recomputed value

**How it showed.** `guarded_sqrt_gives_nan_under_cap`: under a cap, `sqrt(where(d > 0, d, 1))` of pairwise distances made the whole gradient NaN.

**Cause.** `decide_once` saved the mask, and the backward pass applied it to a recomputed `d`. Where `d` is rounding noise, the two copies have other signs.
The search for meetings followed only floats, so it never saw a mask meet its own value.

**Fix.** Each outcome carries the copies behind its decision, through every operation and into the branches that it chooses. If it reaches a root, a logarithm
or a division together with another copy, that value is stored. It ends only at the three places that `passes/harmless.py` lists.

**Test.** `test_a_guard_and_what_it_guards_read_the_same_copy_of_rounding_noise` in `tests/passes/test_meetings.py`, with five spellings and four rewrites.

**Cost.** Such a `d` is saved for every layer, also inside the user's own `jax.checkpoint`, so the step may need a larger cap. Speed was not measured.

**What failed.** The first version followed only elementwise operations and the compared value itself, which leaves out a guard by `lax.cond`, a guard
that tests `1 - c * c`, and a sum between the guard and the root. Following everything stored the input of a normalization behind a leaky ReLU, hence the exception for a variance.
That first let any small sum with an epsilon through, and `sqrt(1e-6 + where(d > 0, d, 0).sum(1))` was NaN. It must now be made of squares.

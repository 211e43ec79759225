# A leaf that NumPy derived from a loaded weight kept its random value

**Found by** a review of the known limits.

**How it showed.** `head = embed.T`, with `embed` drawn by NumPy, stayed the transpose of the random array.

**Cause.** The graph of `init` has only NumPy's results, as unrelated constants.

**Fix.** If a loaded leaf is such a constant, every other leaf that is made from a constant is refused, unless that is a filling of one round number. Looking for particular relations, such as a transpose, would have ended only that case. A statistic that happens to be round, or is an integer, still passes.

No exact rule exists for that. A job with `count = (w > 0).sum()` and one with `count = 12` can be the same object, byte for byte, and only one may be refused. Refusing both would refuse every step count and learning rate beside such weights. Watching NumPy's reductions would refuse `w /= w.std()`, and drawing `w` again cannot reach what was computed before the job was made. A test that is expected to fail shows the case.

**Test.** `test_a_leaf_that_numpy_may_have_derived_from_a_loaded_one_is_refused`.

**Cost.** A job that draws its loaded weights with NumPy, and has an unrelated table too, must draw them with JAX.

# A leaf that NumPy derived from a loaded weight kept its random value

**Found by** a review of the known limits.

**How it showed.** `head = embed.T`, with `embed` drawn by NumPy, stayed the transpose of the random array.

**Cause.** The graph of `init` has only NumPy's results, as unrelated constants.

**Fix.** If a loaded leaf is such a constant, every other leaf that is made from a constant is refused, unless that is a filling of one round number. Looking for particular relations, such as a transpose, would have ended only that case.

A round number or an integer is refused too if NumPy is seen to return it, for an array of a loaded leaf's size, while `init` is traced once more (`frontend/derivation/statistics.py`). Matching the value is what lets `w /= w.std()` pass.

**Still open.** One that was computed before `init`, or that Python has rounded or added to. No exact rule exists for that: a job with `count = (w > 0).sum()` and one with `count = 12` can be the same object, byte for byte. Refusing both would refuse every seed and learning rate beside such weights.

**Test.** `test_a_leaf_that_numpy_may_have_derived_from_a_loaded_one_is_refused`, and the two after it. The last is expected to fail.

**Cost.** A job that draws its loaded weights with NumPy, and has an unrelated table too, must draw them with JAX.

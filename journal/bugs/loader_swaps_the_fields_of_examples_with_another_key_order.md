# A loader swapped the fields of examples whose keys had another order

**Found by** an independent test.

**How it showed.** Whole batches had their labels as inputs, with exit code 0.

**Cause.** Lazy leaves were matched with the first example's by position.

**Fix.** The loader's own loop gives the batches, in a fork. It has no lazy leaves.

**Test.** `test_fields_are_matched_by_their_keys` in `tests/data/test_loaders.py`.

**Cost.** Every machine loads whole batches.

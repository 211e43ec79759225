# The resume of a loader with an endless sampler hung

**Found by** an independent test of the loops, before their release.

**How it showed.** timm's `MultiEpochsDataLoader` never got to its place. With workers it ended with an `AssertionError`.

**Cause.** The skip dropped indices until the sampler's end. The workers were the parent's.

**Fix.** A subclass with its own `__iter__` is replayed, and one that has started its workers is refused.

**Test.** `test_a_subclass_whose_epoch_is_not_its_samplers` in `tests/data/test_own_loops.py`.

**Cost.** Such a subclass fetches all its earlier batches at a resume.

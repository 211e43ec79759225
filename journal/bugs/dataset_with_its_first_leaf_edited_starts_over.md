# A dataset with its first leaf edited started over

**Found by** an independent test of the fixes to the feed.

**How it showed.** Rescaled images repeated the examples.

**Cause.** Only the first leaf served as a hint.

**Fix.** Four do, so the command asks which is meant.

**Test.** `test_a_dataset_with_one_leaf_edited_must_be_told`.

**Cost.** None on the step's path.

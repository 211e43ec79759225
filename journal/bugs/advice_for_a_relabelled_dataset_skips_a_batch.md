# The advice for a relabelled dataset skipped a batch

**Found by** an independent test of the fixes to the feed.

**How it showed.** A refusal advised `source(n +1)` for an endless dataset at the same batch size.

**Cause.** No shift can say "go on" where the right shift is 0.

**Fix.** A dataset in doubt whose calls already lie at the run's place is left as the job wrote it, as in the last release. If it is in fact new, it begins in its middle, and the command prints where.

**Test.** `test_a_dataset_with_one_leaf_edited_must_be_told`.

**Cost.** None on the step's path.

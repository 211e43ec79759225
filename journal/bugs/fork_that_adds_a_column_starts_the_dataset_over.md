# A dataset whose first example changed began a new pass

**Found by** an independent test of the places in the data.

**How it showed.** Another column, dtype or augmentation repeated the parent's examples. A dataset that was edited twice was refused.

**Cause.** A dataset was known only by its whole first example, and its earlier forms kept their places.

**Fix.** See [what is the same corpus](../places.md#what-is-the-same-corpus).

**Test.** `test_a_dataset_may_gain_a_column_and_another_dtype`, `test_the_same_records_go_on_under_each_augmentation`.

**Cost.** Each process reads 16 examples of a dataset once, and not 3.

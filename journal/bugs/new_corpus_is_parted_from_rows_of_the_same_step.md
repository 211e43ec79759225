# A new corpus was parted from rows of the same step

**Found by** an independent test of the places in the data.

**How it showed.** Labels from `Examples` began at their start, and images from `Rows` did not.

**Cause.** Only other sources were considered.

**Fix.** See [a move needs proof](../places.md#a-move-needs-proof).

**Test.** `test_a_new_source_is_not_parted_from_rows_that_go_by_the_batchs_number`.

**Cost.** A few more batches where a source is moved.

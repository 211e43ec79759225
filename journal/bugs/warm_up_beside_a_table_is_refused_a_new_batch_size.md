# A warm-up beside a table was refused a new batch size

**Found by** an independent test of the earlier fixes.

**How it showed.** Exit code 2 for `np.full(size, min(1, n / 100))` in a `batch` that looks up a table by its source's own rows.

**Cause.** Beside a table, [one value in all rows may be a sorted label](rare_labels_are_parted_from_a_moved_source.md).

**Fix.** Such a leaf is judged as a schedule if it changes in each of the first eight batches. Labels that do so run out or begin again in the far batches. Those of a JAX array do neither, so beside one it is still refused, as is a value that rises and falls.

**Test.** `test_a_warm_up_goes_on_beside_a_table_that_the_sources_rows_index` and `test_sorted_labels_with_one_class_a_batch_are_no_warm_up`.

**Cost.** About forty more batches in a command that would have been refused.

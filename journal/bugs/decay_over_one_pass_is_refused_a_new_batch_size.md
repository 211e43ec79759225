# A decay over one pass was refused a new batch size

**Found by** an independent test of the latest fixes against older builds. It is a regression of [the fix for mixed rows](rows_from_a_file_are_parted_from_a_moved_source.md).

**How it showed.** Exit code 2 for `table[source(n)] * scales[n]`, with a scale for each step of one pass.

**Cause.** Such a batch runs out with the pass, as one with stored weights does.

**Fix.** A leaf is admitted if its rows have one factor, which moves the same way in each of the first eight batches. Admitting any common factor would pass the sorted weights of classes, so a decay in stairs, or with a batch of one row, is still refused. Sorted weights whose classes have exactly one batch each give the same batches as a decay, and pass for one.

**Tests.** `test_a_decay_over_one_pass_goes_on_beside_a_table` and `test_sorted_weights_of_examples_are_no_decay`. The open cases are `test_a_decay_in_stairs_goes_on_beside_a_table` and `test_weights_of_classes_that_fill_one_batch_each_are_no_decay`.

**Cost.** About two dozen more batches for such a leaf, where a source is moved.

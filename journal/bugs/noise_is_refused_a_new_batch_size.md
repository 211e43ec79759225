# Noise was refused a new batch size

**Found by** an independent test of the fixes to the feed.

**How it showed.** Exit code 2 with `jr.uniform`, or a seed for each row.

**Cause.** Noise was known only by the names in the code.

**Fix.** At first plain rows counted only beside [a table](augmented_images_are_parted_from_their_labels.md). Noise and counters are now [shown by an experiment](rows_from_a_file_are_parted_from_a_moved_source.md).

**Test.** `test_a_seed_for_each_row_is_no_obstacle_to_another_batch_size`.

**Cost.** None on the step's path.

# Augmented images were parted from their labels

**Found by** an independent test of the fixes to the feed.

**How it showed.** A new corpus moved the images alone.

**Cause.** Any random draw waived the check for other rows.

**Fix.** A table with an entry for each example now counts, whatever is drawn.

**Test.** `test_labels_that_the_function_holds_are_an_obstacle_beside_an_augmentation`.

**Cost.** None on the step's path.

# Rare labels, and those of an uneven mixture, were parted from their source

**Found by** an independent test of the fixes to the feed.

**How it showed.** A change of batch size gave wrong labels if they were sorted, 1% positive, or for a mixture of 6 and 4 rows.

**Cause.** The compared batches showed no change, or the leaf's rows were no multiple of one source's.

**Fix.** Beside an array of the dataset's length, 64 batches across the pass are compared too, and equal rows count. A leaf may have as many rows as all calls together. Rare labels from a file are still missed.

**Test.** `test_held_labels_that_seldom_change_are_found`, `test_labels_for_an_uneven_mixture_are_found`.

**Cost.** Up to 192 more batches for a job with such an array and a constant leaf.

# A job with noise was refused a new corpus

**Found by** an independent test of the fixes to the feed.

**How it showed.** Exit code 2, even for a stored run.

**Cause.** A fix had taken all rows that go by the batch's number for stored data.

**Fix.** At first a batch whose code named a generator was not refused. Noise is now [shown by an experiment](rows_from_a_file_are_parted_from_a_moved_source.md).

**Test.** `test_noise_masks_and_rates_that_go_by_the_batchs_number_are_no_obstacle`.

**Cost.** None on the step's path.

# A job with noise was refused a new corpus

**Found by** an independent test of the fixes to the feed.

**How it showed.** Exit code 2, even for a stored run.

**Cause.** A fix had taken all rows that go by the batch's number for stored data.

**Fix.** A batch whose executed code names a generator is not refused. Giving its generators other seeds would be more exact, but needs every library patched in a process with the user's threads.

**Test.** `test_noise_masks_and_rates_that_go_by_the_batchs_number_are_no_obstacle`.

**Cost.** None on the step's path.

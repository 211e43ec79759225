# An epoch was missed if its stage ended soon after

**Found by** an independent test of the fixes to the feed.

**How it showed.** A fork trained on held-out rows.

**Cause.** The search gave up where the source had ceased.

**Fix.** It bisects there too.

**Test.** `test_an_epoch_is_found_in_a_stage_that_ends_soon_after_it`.

**Cost.** None on the step's path.

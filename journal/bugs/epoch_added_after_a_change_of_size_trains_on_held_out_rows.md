# An epoch that was added or removed later was ignored

**Found by** an independent test of the fixes to the feed.

**How it showed.** A moved source took held-out rows, or wrapped around too soon.

**Cause.** The epoch was found only when the source was moved.

**Fix.** Every command looks again, and takes the new end if the run has passed neither.

**Test.** `test_each_command_finds_the_epoch_that_the_job_has_now`.

**Cost.** None on the step's path.

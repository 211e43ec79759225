# Fork after given batches goes back in the data

**Found by** an independent test of the places in the data.

**How it showed.** After given batches, a resume went on with example 28 and a fork with 4.

**Cause.** Given batches advance no place, and the next call got the stale one.

**Fix.** See [the rules for moving calls](../places.md#when-calls-are-moved).

**Test.** tests/test_own_numbering.py, test_a_fork_after_given_batches_goes_on_as_a_resume_does.

**Cost.** Up to about 150 more calls of `batch` in a command that may change the data, and 80 for each stage.

# Unchanged fork at a change of corpus trains on other rows

**Found by** an independent test of the places in the data.

**How it showed.** A fork at the step where the job turns to another corpus took its row 0, and the parent its row 28.

**Cause.** A source whose first call came just after the commit was taken for an edit of the job.

**Fix.** See [the rules for moving calls](../places.md#when-calls-are-moved).

**Test.** tests/test_own_numbering.py, test_an_unchanged_fork_has_its_parents_batches.

**Cost.** Up to about 150 more calls of `batch` in a command that may change the data, and 80 for each stage.

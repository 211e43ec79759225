# Unchanged fork of epochs trains on held out rows

**Found by** an independent test of the places in the data.

**How it showed.** With `source(n % 5)`, a fork in which nothing differed took rows that the job never reads.

**Cause.** The next call always got the furthest place.

**Fix.** See [the rules for moving calls](../places.md#when-calls-are-moved).

**Test.** tests/test_own_numbering.py, test_an_unchanged_fork_has_its_parents_batches.

**Cost.** Up to about 150 more calls of `batch` in a command that may change the data, and 80 for each stage.

# Schedule of epochs trains on held out rows

**Found by** an independent test of the places in the data.

**How it showed.** A stage with `source(n % 5)` trained only on rows that it does not name.

**Cause.** Only a source's first call was looked at.

**Fix.** See [the rules for moving calls](../places.md#when-calls-are-moved).

**Test.** tests/test_own_numbering.py, test_calls_that_go_back_are_not_moved.

**Cost.** Up to about 150 more calls of `batch` in a command that may change the data, and 80 for each stage.

# Replay of a job with epochs takes other batches

**Found by** an independent test of the places in the data.

**How it showed.** The replay of a healthy run of `source(n % 5)` failed.

**Cause.** A replay hands the places over as a fork does.

**Fix.** See [the rules for moving calls](../places.md#when-calls-are-moved).

**Test.** tests/test_own_numbering.py, test_an_unchanged_fork_has_its_parents_batches.

**Cost.** Up to about 150 more calls of `batch` in a command that may change the data, and 80 for each stage.

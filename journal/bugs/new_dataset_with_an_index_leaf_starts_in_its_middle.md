# A new dataset with an index leaf began in its middle

**Found by** an independent test of the fixes to the feed.

**How it showed.** Two unrelated datasets of one size counted as one.

**Cause.** A fix had taken one shared leaf for proof.

**Fix.** All the leaves that the old one had must agree. See [what is the same corpus](../places.md#what-is-the-same-corpus).

**Test.** `test_a_shared_index_or_first_example_does_not_make_two_datasets_one`.

**Cost.** None on the step's path.

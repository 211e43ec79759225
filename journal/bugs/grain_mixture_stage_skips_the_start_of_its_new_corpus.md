# A Grain mixture's stage skipped the start of its new corpus

**Found by** an independent test of the fixes to the feed.

**How it showed.** `mix([a, b])` took the place of `a`.

**Cause.** A shared first example was taken for proof.

**Fix.** It is only [a hint](../places.md#what-is-the-same-corpus).

**Test.** `test_a_shared_index_or_first_example_does_not_make_two_datasets_one`.

**Cost.** None on the step's path.

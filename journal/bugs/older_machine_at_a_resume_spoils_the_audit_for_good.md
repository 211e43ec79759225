# An older machine at a resume spoilt the audit for good

**Found by** an independent test of the fixes to the feed.

**How it showed.** The original machine then found other data.

**Cause.** Features were disabled for a history that had used them.

**Fix.** Only a leader that has seen the chain's first batch disables any.

**Test.** `test_features_are_not_disabled_for_a_history_that_may_have_used_them`.

**Cost.** None on the step's path.

# A stage after a synthetic warm-up skipped its first examples

**Found by** an independent test of the fixes to the feed.

**How it showed.** The corpus began at example 20, and a stored run was refused.

**Cause.** A stage that only referred to a source was taken to cache it. New rules also moved stages that had begun.

**Fix.** It must have called the source. And a stage that has begun keeps the offset that its recorded place shows.

**Test.** `test_a_stage_that_only_refers_to_a_source_has_not_used_it`.

**Cost.** None on the step's path.

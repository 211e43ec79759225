# The experiment on seeds spoilt a cache

**Found by** an independent test of the fixes to the feed.

**How it showed.** A stage trained on false values of a cached `teacher(task)`, whose tasks were drawn.

**Cause.** The true batch was made first to fill the caches, but other seeds drew other keys.

**Fix.** Only seeding that a repeated true batch does again, at the same stack, is changed. A cached function's is not.

**Test.** `test_a_cache_whose_keys_are_drawn_keeps_no_false_draw`.

**Cost.** One more batch in each experiment.

# The experiment on seeds spoilt a cache

**Found by** an independent test of the fixes to the feed.

**How it showed.** A stage trained on false values of a cached `teacher(task)`, whose tasks were drawn.

**Cause.** The true batch was made first to fill the caches, but other seeds drew other keys.

**Fix.** Only seeding that a repeated true batch does again, at the same stack, is changed. A cached function's is not.
That alone cannot vouch for every cache, so seeds are now changed only in the command's own build of a job file. A job object's stored rows with noise in the same leaf are therefore still missed. Making the experiment in a fork was tried. It worked for NumPy's draws, but the child hung for a draw of JAX's, and for one in a thread pool that the job had used before.

**Test.** `test_a_cache_whose_keys_are_drawn_keeps_no_false_draw`, `test_a_build_that_is_trained_on_gets_no_false_seed`, and `test_a_job_objects_stored_rows_are_found_beside_noise`, whose last case is expected to fail.

**Cost.** One more batch in each experiment.

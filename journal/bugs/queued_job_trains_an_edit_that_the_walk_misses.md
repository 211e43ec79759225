# A queued job trains an edited JSON file

**Found by.** An independent test of the fixes to submitted jobs.

**How it showed.** `config.json` was edited while the job was queued, and the job completed with a weight of 1010 for 20. It kept the value behind `functools.cache`, or in a JAX array, a `Path`, a `range` or the order of a dict. And a grown cache failed a job that held a reading of the clock.

**Cause.** [An earlier fix](shared_cache_fails_a_queued_job.md) accepted an edit unless a walk of the job's objects saw its effect. No walk sees them all, and some of what it sees differs at every start.
Also, `configs/a.json` passed for an index because a CSV file lay beside it.

**Fix.** The walk has no say about a file that the trial read. An edit is refused, and a cache is compared entry by entry. A folder that is named like `configs` holds no index.

**Test.** `test_an_edit_is_refused_wherever_the_job_keeps_the_value` and `test_a_cache_beside_the_job_may_grow` in `tests/runtime/test_served_source.py`.

**Cost.** A harmless edit fails the job too, and so does the growth of a cache that is not called one or has over 2,000 entries.

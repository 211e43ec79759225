# A growing cache fails a queued job (partly open)

**Found by.** An independent test of the fixes.

**How it showed.** `stats_cache.json` beside the job gained an entry, and the job was refused.

**Cause.** [The comparison of configuration](submitted_job_trains_an_edit_of_a_file_run_by_path.md) took it for settings.

**Fix.** JSON and text that are called a cache do not count. Under another name the refusal remains. Allowing added keys was rejected, since a key that is added to real settings changes what is trained.

**Test.** `test_a_cache_beside_the_job_may_grow` in `tests/runtime/test_served_source.py`, where the other name is expected to fail.

**Cost.** None.

# Schedules probe fills a cache with a streams first batch

**Found by** an independent test of the places in the data.

**How it showed.** A stage that cached a Stream's batches gave the same rows in every step.

**Cause.** A Stream answers a probe with its first batch, and the cache kept that.

**Fix.** Such a stage is refused. Reading on for a probe would replay the whole stream, and probing with numbers outside the stage could hang a job.

**Test.** tests/test_own_numbering.py, test_a_stage_may_not_cache_a_stream.

**Cost.** None on the step's path.

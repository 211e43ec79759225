# A schedule's probe filled a cache with a stream's first batch

**Found by** an independent test of the places in the data.

**How it showed.** A stage that cached a Stream's batches gave the same rows in every step.

**Cause.** A Stream answers a probe with its first batch, and the cache kept that.

**Fix.** The first fix refused such a stage, which the last release ran rightly. Now the first eight batches are made twice with true rows. A Stream that is not called again is being kept, and gives true batches to all probes. The refusal remains for a cache that those batches do not show.

**Test.** `test_a_stage_may_cache_a_stream`.

**Cost.** A function around a Stream reads 16 more batches once. One that caches reads as far as the probes go.

# Old code's bundles were cached for the new release

**Found by** an independent test of clients, from reading.

**How it showed.** A process imported Meshcut, Meshcut was upgraded, and the process then compiled. The new release found that bundle.

**Cause.** The cache's files were named for the code on disk at first use.

**Fix.** A process stores nothing once a file of Meshcut's has changed since its import. Hashing the code at import would slow every worker's start. The first version went by `ctime` alone, which a new hard link changes too.

**Test.** `tests/backends/test_disk_cache.py`.

**Cost.** A `stat` of each source file for each write to the cache.

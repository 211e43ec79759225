# Numba's cache swaps a submitted text and its edit

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** After a queued job had run, a plain `train` of the edit ran the old function.

**Cause.** Numba files its code under the time and size of the file on disk.

**Fix.** Once a served text differs from the disk's, Numba gets a cache that is named after the frozen texts.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** Such a run compiles those functions once more.

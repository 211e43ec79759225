# A second reading gave another epoch of a curriculum

**Found by** an independent test of the loops, before their release.

**How it showed.** 12 of 20 batches differed, with exit code 0. A stream that shrinks got its first epoch again.

**Cause.** A longer second reading was believed, although it had come from a skip or from further tries.

**Fix.** Only a replay from the very start can show that a pass has ended early.

**Test.** `test_so_they_may_if_the_stream_counts_them_itself` in `tests/data/test_passes.py`.

**Cost.** A pass that has really ended early waits for that replay.

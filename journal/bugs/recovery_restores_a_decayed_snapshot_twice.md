# A recovery restored a snapshot in which a bit had flipped

**Found by** an independent test of the core.

**How it showed.** A replay noticed other metrics, went back to the same copy in memory, and then committed wrong weights with exit code 0.

**Cause.** A worker that still held the latest commit restored it with no check.

**Fix.** The snapshot is hashed before it is written and after it is read. A restore reads the disk unless the hash is the same.

**Test.** `test_a_snapshot_that_has_decayed_is_not_taken_for_its_commit` in tests/runtime/test_snapshot.py.

**Cost.** One more hash of the state in each save, on the saving thread, and in each restore.

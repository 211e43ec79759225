# Waiting for a shard's only copies ended the run

**Found by** an independent test of features together.

**How it showed.** With `--min-workers`, a run exited with 1 once two machines had been away for ten minutes.

**Cause.** Each restore that could not reach them counted towards the limit on a broken network.

**Fix.** Such a fault is marked, writes a `waiting` event, and restarts that clock. The run still tries a generation every 5 s, since only a restore shows that a copy can be read.

**Test.** `test_the_machines_with_a_shards_only_copies_are_waited_for_with_no_limit` in `tests/commits/test_losses.py`.

**Cost.** The log grows by about two entries every 5 s of such a wait.

# A commit that a lab's etcd had lost could not be read

**Found by** a review of the known limits.

**How it showed.** One member of a plain etcd was restored, and the log went from step 40 to step 10. The shards of step 40 were whole.

**Cause.** Only etcd had the commit's checksums and layout.

**Fix.** The leader keeps a receipt of each commit on its disk. If the log is behind it, `export` and `--fork-from` use it there, and `train` names the fork that goes on.
Writing the entries back lost on reading, since others may have taken their places. Refusing a lab's etcd would have stopped runs that are sound.
At first each receipt replaced the one before, so the other lost commits could not be read. Now a receipt goes only with its commit, and a record with its last receipt.
A receipt never overrides a sound log, since it counts only while the log is behind it.

**Later.** [Copies of the log on every machine](../survival.md) replaced the receipts.

**Test.** `test_a_commit_that_etcd_has_lost_is_still_exported_forked_and_resumed` and `test_every_commit_that_a_labs_etcd_has_lost_is_exported` in `tests/commits/test_losses.py`.

**Cost.** One more small synced file on the leader for each commit, off the steps' path. It stays as long as the commit.

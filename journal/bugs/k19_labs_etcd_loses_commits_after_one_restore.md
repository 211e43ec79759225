# A commit that a lab's etcd had lost could not be read

**Found by** a review of the known limits.

**How it showed.** One member of a plain etcd was restored, and the log went from step 40 to step 10. The shards of step 40 were whole.

**Cause.** Only etcd had the commit's checksums and layout.

**Fix.** The leader keeps a receipt of each commit on its disk. If the log is behind it, `export` and `--fork-from` use it there, and `train` names the fork that goes on.
Writing the entries back lost on reading, since others may have taken their places. Refusing a lab's etcd would have stopped runs that are sound.

**Test.** `test_a_commit_that_etcd_has_lost_is_still_exported_and_forked` in `tests/checkpoint/test_losses.py`.

**Cost.** One more small synced file on the leader for each commit, off the steps' path.

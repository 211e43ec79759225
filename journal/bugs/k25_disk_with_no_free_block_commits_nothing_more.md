# A disk with no free block committed nothing more

**Found by** a review of the known limits.

**How it showed.** The run trained on for 1,000 steps, and gave up no older commit.

**Cause.** Giving one up takes an entry in the log.

**Fix.** A run that has older commits keeps two reserves of 64 KiB. An entry that finds no room is written into the blocks of one. Deleting the reserve lost on reading, since the writer that filled the disk would take the room.
A full etcd has [its own fix](k25_full_etcd_commits_nothing_more.md).

**Test.** `test_an_older_commit_is_given_up_on_a_disk_with_no_free_block` in `tests/commits/test_retention.py`, which was expected to fail.

**Cost.** 128 KiB a run.

# A backup of hard links shared the run's history

**Found by** an independent test of the operator's tools.

**How it showed.** After `cp -al`, the backup seemed to be running, and gained the original's events.

**Cause.** `lock` and `events.jsonl` are the only files that are used in place.

**Fix.** `train` first gives each a new inode if it has other links. With standbys it does not, since another may be using them. A copy that is made during a command shares them until the next.

**Test.** `test_a_backup_of_hard_links_shares_neither_the_lock_nor_the_history` in `tests/commits/test_later_commands.py`.

**Cost.** The history is copied once.

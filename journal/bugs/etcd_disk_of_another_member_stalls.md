# A copy of another member's disk keeps the log down

**How it showed.** In `etcd_disk_of_another_member_stalls`, two members started under one identity after a power cut, and never
formed a majority.

**Cause.** Nothing compared the identity in the write-ahead log with `--me`.

**Fix.** A log that another member wrote counts as an empty disk, and the member says so. The other two start, and it rejoins.
This is better than a refusal, which would keep the log down until somebody came.

**Test.** `test_a_copy_of_another_members_disk_counts_as_empty` in `tests/commits/test_etcd_recovery.py`.

**Cost.** The log is read once more at a start; not measured.

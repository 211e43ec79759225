# A disk that holds the commit log is called no longer needed

**Found by.** A reading of the known limits, and an independent test of commits.

**How it showed.** An agent said so of the disk that had etcd's only member. Deleting it lost every commit.

**Cause.** The hand-over knew only of shards.

**Fix.** The agent looks for a member's data on its file system: of running processes, in and beside the run directory, and in the usual places. If it finds one, the disk must be kept. Comparing addresses would miss a member on another interface, and would keep a disk that merely shares a host with one. In a trial on one machine, the agent's own folder stands for its disk.

**Test.** `test_a_disk_that_holds_a_member_of_etcd_is_still_needed` in `tests/deploy/test_placement.py`.

**Cost.** None.

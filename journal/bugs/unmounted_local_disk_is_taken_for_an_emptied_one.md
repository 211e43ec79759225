# An unmounted local disk was taken for an emptied one

**Found by** an independent test of the core.

**How it showed.** Both disks that held a shard were unmounted under their live agents. The run went on committing to the bare mount points. Once the disks were back, its last commit was damaged.

**Cause.** On local disks a directory with no label counts as an emptied disk, and is labelled again. Every write makes its parents.

**Fix.** Each process notes where the directory's file system is mounted when it first looks. While that is no mount point, the directory is not the run's: the machine leaves the mesh, writes no shard, and shows no copy to the count before a commit.
The last of those matters because a worker that has not saved yet may label the bare directory before its agent notices. So a label does not override the rule.
The same test then found that a drain took the bare directory for a disk with nothing to hand over. It now checks the directory too, and says that the disk must be kept (`test_a_disk_that_is_unmounted_is_not_said_to_hold_nothing`).

Noting the device's number was rejected. A disk that comes back under another number, or a new one in its place, would be refused until the agent had been restarted.

An agent whose process died forgot the mount point, so its command now notes that and passes it on. A command that starts on a bare mount point is still a new machine with an empty disk, since nothing there tells it otherwise.

**Test.** `test_a_local_disk_may_be_emptied_or_replaced_but_its_bare_mount_point_is_not_used` in tests/commits/test_ownership.py.

**Cost.** Two calls of `stat` for each write and each count, if the directory is not on the root file system.

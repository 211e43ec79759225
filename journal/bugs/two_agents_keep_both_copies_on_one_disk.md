# Two agents in one directory counted one file as two copies

**How it showed.** `two_agents_keep_both_copies_on_one_disk.py`: the loss of that one disk lost every commit.

**Cause.** Copies were placed and counted by the names of machines, which users choose.

**Fix.** Each agent names its device and its directory (`replication/disks.py`). The placement records which machines share a
disk, and saving, healing and the recount pass over a disk that has a copy already. The recount also compares the directories as
they are then. Only a mesh with too few directories is refused.

**Test.** `test_two_machines_in_one_directory_count_as_one_disk` and
`test_directories_on_one_device_are_one_disk_unless_there_are_too_few_devices`.

**Cost.** A new file, `DIR/directory-id`, and an optional field in a placement and in a status. `--etcd` with one shared directory
now needs `--copies 1`.

**What failed.** With fewer devices than copies, each directory still counts as a disk, because trials and tests run all machines
on one file system. Two partitions of one drive count as two disks.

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

**Second fix.** With three copies and two devices, every directory counted as a disk, and some shards had all their copies on one device. Now only as many further
directories count as are needed (`test_every_device_gets_a_copy_although_there_are_fewer_devices_than_copies`).

**What failed.** With a single device, each directory still counts as a disk. No placement is safer there, so the only fix is a refusal. But the tests, the scripts
and the documents' trials all stand several machines on one device, and nothing that an agent can see tells them from a real run.
`test_agents_on_the_only_device_are_one_disk` is expected to fail. Two partitions of one drive count as two disks.

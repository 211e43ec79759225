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

**Third fix.** Two ways were left to put both copies on one drive although a cluster had several hosts. Two partitions, volumes or containers of one host counted as two disks. Now a host counts as one, unless there are too few.
And ranks went to agents in the order of their names, so that two agents of one host took the whole mesh while another host's stood by. Now ranks are held back for other hosts and devices,
and one is moved to a spare that comes late, whenever a generation starts. The tests are `test_the_devices_of_one_host_are_one_disk_unless_there_are_too_few_hosts` and
`test_the_mesh_does_not_stay_in_one_place_while_a_spare_is_in_another`. Such a run now sends copies and collectives between hosts; not measured.

| Two agents | count as |
|---|---|
| in one directory, even on two hosts | one disk, always |
| on two kernels, by their boot IDs | two disks, even if they are virtual machines of one server |
| on one kernel, in whatever namespaces, and two devices | one disk, unless the mesh has fewer hosts than copies |
| on one device, in two directories | one disk, unless the mesh has fewer devices than copies |

**What failed.** With a single device, each directory still counts as a disk. No placement is safer there, so the only fix is a refusal. That was tried, by never counting further directories.
`recount_accepts_emptied_shards.py` and `run_ends_with_one_copy_after_known_loss.py`, the two scripts that were run with it, then never got a commit. The tests, the scripts
and the documents' trials all stand several machines on one device, and nothing that an agent can see tells them from a real run.
`test_agents_on_the_only_device_are_one_disk` is expected to fail.

**Fourth fix.** A run whose other hosts were all gone or at fault was in that state too, if one host could hold its whole mesh. The placement in the log now says whether the run has had several hosts.
Such a run begins no generation on one device. It waits and says why, under any leader and after a restart. A machine that was blamed or slow keeps a rank if it has the only other device.
The tests are `test_a_run_that_has_had_several_hosts_waits_rather_than_commit_on_one_device` and `test_a_machine_that_was_blamed_keeps_a_rank_if_it_has_the_only_other_device`.
It costs that wait, which `--copies 1` ends, and one optional field in a placement. A run of an earlier version is covered from its next generation on several hosts.

**What failed then.** The first form also waited in a run that had had several devices of one host. `read_only_disk_cannot_offer_its_copies.py` then committed nothing in 60 s. It gives one agent a loop device,
makes that read-only, and expects three agents on the host's own device to go on. So a run that never leaves one host is still not covered.

**Fifth fix.** That wait knew only of one device. With `--copies 3`, a run on three hosts that lost one went on with two devices, and the loss of those two disks would have taken its later commits.
The placement now has the number of hosts that the copies have had, and the run waits for as many devices.
The test is `test_a_run_that_has_had_three_hosts_waits_rather_than_keep_three_copies_on_two_devices`. It costs that wait, which a lower `--copies` ends.

**Why the rest cannot be fixed.** On one device every placement is lost with that device, so the only safe thing is to commit nothing. A rehearsal must commit, and it has the same flags, boot ID and device as a real run on one host.
Addresses do not tell them apart either, since a real run may use loopback, and a rehearsal network namespaces. A flag that declares a rehearsal would, but every existing script and trial would then be refused until it was edited.

**What the fifth fix broke.** It no longer read the placement's earlier field. An independent attack ran a job on two hosts at b72e954f, upgraded, and started only one host's agents. They committed on their one device.
The earlier field now counts as two hosts, which `test_a_run_that_an_earlier_version_spread_over_hosts_is_still_no_rehearsal` checks. It costs 18 bytes in each placement.

**Since then** [declared failure domains](../failure-domains.md) have replaced the code described here, and its tests that were expected to fail.

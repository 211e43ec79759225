# A host that mounted another's directory passed for a second device

**How it showed.** In an independent review of [the fix for two agents in one directory](two_agents_in_one_directory_end_the_run.md). Two agents had directories on host a's device, and an agent on host b mounted one of them.
The run counted as being on two hosts, left a sound spare on a third idle, and kept every copy on a's device. With real processes, the loss of that device **took every commit**.
A mesh that had all three agents from the start did so at 8c232e7d too. 87774bfd added cases, by giving a rank to a spare on that device where the run used to end.

**Cause.** Each host has its own name for a device that it mounts. Hosts, devices and directories were each counted alone, and there were two of each.

**Fix.** Devices on which two agents use one directory are one file system. A mesh needs as many file systems as its copies have hosts. If it has fewer, a spare on another gets a rank, first one on another host.
If there is none, the run ends with the message that names the two agents. Nothing changes for a run in which no two devices show the same directory.

**Test.** `test_a_host_that_mounts_a_directory_of_another_does_not_pass_for_a_second_device` in `tests/simulation/test_kept_commits.py`, and the ones before and after it.
`test_the_agent_that_makes_way_for_another_directory_is_not_the_only_one_on_its_host` demanded a commit with both copies on one device. Its spare is now on a second device of that host, with the same assertion, and its old layout must be refused.
The case with real processes [held afterwards](../promise-checks.md#a-review-of-the-two-fixes-for-hosts).

**Cost.** Such a run ends with exit code 1 where it used to go on with too few real copies. Of 300 random schedules, half of which were full of shared directories, 18 that went on at 8c232e7d now end so, and 9 that ended go on.
In none did the run end while a connected spare that had not been blamed was on another file system. No format or protocol changes.

**Its limit.** Only a shared directory shows a mount, and only while both agents are connected. It does not show which host has the drive. Run directories must still be on the agents' own disks.

**What failed.** Nothing in this fix. [Later attempts](#attempts-that-failed) at what it leaves open did.

## A review

An independent review of 52e6ba32 found no honest cluster that it ends. 240 simulated schedules had the same outcome and last commit as at 8c232e7d. They had reboots with new boot IDs, moved disks, containers,
a shared directory with one copy, own directories on NFS, and lost leaders. In 40,000 random layouts the leader raised no error, and no rank went back and forth. It found three faults.

- **Both copies could still be on one drive**, as at 8c232e7d. A mesh with a third file system passed the check, but the ring went by hosts, and so from the drive to its mount. Now each file system is one disk, if the mesh has
  as many as copies and some of its devices are mounts of the same. Other meshes are placed as before. The test is `test_a_mesh_with_enough_file_systems_keeps_no_shard_on_only_one_of_them`.
  Of 30,000 random layouts full of mounts, 1,981 no longer have a shard on one drive. The cost: in 5, a shard is now on two drives of one host, since nothing shows which host has a mounted drive.
  With real processes, a spare showed the mount and a worker was then killed. The other device lacked shards of the next commits before this fix, and had all with it.
  Where that spare never started, it lacked them with the fix too, which is the limit above.
- **The leader was busy for 10 s before it refused** 256 agents and 256 spares in one directory, which is longer than it may be silent. The search came with 87774bfd. It now passes over a spare that would add nothing,
  and takes 0.1 s. The test is `test_a_leader_soon_finds_that_none_of_many_spares_has_another_directory`.
- **Open:** with fewer file systems than copies, the ring still goes by hosts and devices, and three copies on two hosts can all be on mounts of one. That was 1 of the 40,000 layouts.
  `test_three_copies_on_two_hosts_are_not_all_on_mounts_of_one_file_system` is expected to fail. No fix was tried: the one above would leave such a mesh too few disks, and so end runs that may go on.

## A second review

An independent review of 420cbe44 changed no source. It found no commit that can no longer be found or healed, and no sound cluster that is refused.

- In 60 simulated schedules a spare that showed a mount came and went, amid killed workers, lost leaders and emptied disks. The ring changed in 50. Each run went on, and every kept commit ended up on all the machines that were to keep it.
  An export was not run. By its code it asks every machine of the present and the earlier placements, whatever their disks.
- Of 60,000 random layouts full of mounts, with two or three copies, 1,445 that 8c232e7d accepted are refused. Each of those had had a shard on too few drives. In 3,157 the worst shard is on more drives than it was.

Two faults are **open**, with expected failures in `tests/simulation/test_kept_commits.py`. Fixes for the first and for half of the second [were tried afterwards](#attempts-that-failed).

- **A shard can be on two drives of one host, where 8c232e7d had it on two hosts** (`test_a_mount_of_one_device_…`). A file system is taken to be on the host of its first agent, which may only mount it.
  This is the cost that the first review names. It was so in 15 of those layouts. In one more, the new ring put a shard on one drive, through a mount that nothing showed. The fix stays, since the old bug was far more common.
- **The ring ignores a mount that is shown too early or too late** (`test_a_mount_that_a_spare_has_shown_…`). It is made as a generation starts, from the agents that are connected then. So it is not mended when a spare comes and shows a mount,
  and goes back to the drive and its mount at the first recovery after that spare has left. Both copies of a shard are then on one drive, as at 8c232e7d, and as they are if no two agents share a directory.

## Attempts that failed

Each was a prototype of `Membership.machines`, compared with 420cbe44 on the second review's 60,000 layouts, for which it is known where each drive really is. None was run in the simulator or with real processes.
A fix was to be kept only if no layout got worse, since the last change to the ring had caused a new fault. **None was kept.** Each mends the ring for the layout of its test, and none refuses a further layout.

**Two drives of one host.** Hosts are *joined* if they show one file system. The numbers count layouts, by their worst shard. *Worse* means on fewer drives or fewer hosts.

| Attempt | On more hosts | Worse | Of those, now on one drive |
|---|---|---|---|
| Joined hosts are one host | 1,242 | 741 | 203 |
| The same, only if that leaves as many hosts as copies | 1,151 | 213 | 203 |
| As the second, joining only the hosts of working agents | 848 | 147 | 135 |
| As the third, only if all the holders of some shard may be on one host | 712 | 137 | 129 |
| The ring of 8c232e7d, wherever it has each shard on enough file systems | 14 | 26 | 2 |
| The ring of 8c232e7d, wherever it has each shard on enough hosts that are not joined | 5 | 0 | 0 |

The first four help more layouts than they harm, but most of the harm is the graver kind, with all copies on one drive. Each such layout has a mount that nothing shows, and the changed ring happens to go from a drive to that mount.

The last came closest. It mends 5 of the 16 layouts that have a shard on fewer hosts than at 8c232e7d. But in 2 layouts that already had a shard on one host, it adds another. And with 300,000 layouts, the worst shard
is on more hosts in 33 and on fewer in 4, in 3 of which it is now on one drive. Those 4 also have mounts that nothing shows.

**A spare that shows a mount and leaves.** The ring was made from the file systems that were known before the spares left, if the mesh had as many of those as copies. With the spares of every layout gone, the worst shard was on more drives
in 1,064 layouts and on more hosts in 934. In 12 it was now on one host, and in 1 of those on one drive: remembering a mount also keeps the fault above alive. A real fix would have to forget a mount when
a device's number is used again or a disk is moved, and a new leader would know nothing. Neither was modelled. No fix was tried for a spare that comes late, which needs a new generation.

**What is left to try.** The leader cannot tell a drive from a mount of it. An agent could report whether its run directory is on a network file system, which changes the protocol. That was not tried.

**Since then** [declared failure domains](../failure-domains.md) have replaced the code described here, and its tests that were expected to fail.

# Failure domains are declared, and not inferred

## The problem

With local disks, two copies of a shard must not be lost together. We used to infer what a disk is from the kernel's boot
identifier, device numbers, directory tokens and the mounts that spare agents happened to show. When the inference found too few
disks, it took the run for a trial and lowered the standard, and a later move of one rank was meant to raise it again.

Three things showed that this could not be finished:

- Each fix added a case. `membership.py` grew from 189 to 418 lines of code, and the README still listed three ways to lose data,
  with five tests that were expected to fail.
- An independent review modelled 20,000 layouts of one to four hosts with mounts. Both copies of a shard were on one drive in 4,393.
- Nothing that a host can see names its rack. With six machines in three racks, the ring went by name, so every rack held both copies
  of some shard, and the loss of any one took every commit (2 of 2 tries).

## The decision

Each agent has one domain: what `--failure-domain` says, or else its host name if its directory is on a local file system, or else none.
A commit has its copies in distinct domains and distinct directories, or waits and says why. `--rehearsal` gives each directory a domain
of its own. The only thing that is still measured is whether two agents share a directory, since a token in it proves that.

`name_disks`, `spread`, `next_spread`, `is_spread`, the moves to another place, their undoing and the rests between them are gone.
`membership.py` went from 640 to 427 lines. Two files of pure functions took over, `ranks.py` and `domains.py`.

| option | why not |
|---|---|
| The boot identifier as the default domain | It would catch containers that share a kernel. But it changes at each restart, cannot be read in a message, and makes a test with separate host names impossible on one kernel. A container's own overlay has no domain anyway. |
| `--machine` as the default | Two agents on one host are told to take different names, so that was the first of these bugs. |
| Refusing an agent with no domain | It can still compute. Its shards are copied to `--copies` other machines, and only its own copy does not count. |
| Ending the run when agents share a directory | That was a known issue: it ended runs whose only sound spare was away for a moment. Waiting has no such case. |
| Letting spares keep copies | Ranks would never have to follow domains. But healing, the recount and the wait for saves all belong to a generation, which spares do not join. |
| Merging two domains whose agents share a directory | One wrong flag would merge two racks and stop the run. The directory counts for one of them. |

## Which machine gets the copy

The old rule, "the next machine in the ring that is on another disk", is right with racks but slow: all the machines of a rack send to the
first of the next. These are the most machines whose shards one machine keeps beside its own, with two copies:

| machines in each rack | next in the ring | least loaded |
|---|--:|--:|
| 16 racks of 32 | 32 | 1 |
| 32, 32 | 32 | 1 |
| 32, 16, 8, 8 | 32 | 1 |
| 48, 8, 8 | 48 | 3 |

The least loaded machine of another domain gives the plain ring when each host is a domain, so nothing changes for such runs.
We also considered rendezvous hashing, on paper. It is stable, but it spreads each machine's shards over all the others, so that nearly any
two lost machines would lose a shard, where the ring loses one only for neighbours.

The greedy choice alone is not stable. Among 512 machines in 16 racks, replacing one by a machine of the next rack changed the partners of 59,
against 1 when the earlier partners are kept. A fresh choice for all 512 takes 8 ms. Each changed
partner fetches its share of every kept commit. So the log's placement stores the partners, and they are kept where they are still valid.

Ranks follow the same thought. With two racks that could each hold the mesh, taking machines by name put all but one rank in the first,
and the one machine in the second kept a copy of everything. A domain now gets more than its share of the ranks only if no equally fit
machine is elsewhere.

## Storage that is not what it seems

A URL was taken for a folder named `s3:`, and a step on tmpfs was reported as committed. The kind of file system comes from `statfs`, and not
from the table of mounts, in which a later mount can hide an earlier one with a longer path. Typer turns an argument into a `Path` before we
see it, which collapses `s3://` to `s3:/`, so the check takes one slash, and sits where every command's arguments pass.

## What it costs

- A trial on one host needs `--rehearsal` on each command, and agents on a network's or a container's file system need a flag.
- A run that has one host left now waits, where it used to commit copies that protected nothing.
- Virtual machines that secretly share a drive still pass for two domains. No fix exists but to declare it.

## Checks

The simulator's oracle now counts domains and not disks. The tests that were expected to fail either pass or are replaced by ones that read the
simulated disks. One real run has separate host names and loop disks and is no rehearsal, and the checker has a run in declared racks.

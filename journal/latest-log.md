# One verdict on whether a log is the run's latest

## The problem

An independent test lost confirmed commits in six ways, all on local disks. `restore`, `submit`, `export` and `status` each had their own idea of when etcd or a copy could be believed.
None knew of spares, and all took silence or emptiness for an answer.

## What cannot be known

A run trains on a and b. b goes down, and then a new machine c takes over. b's disk is now the same as in a history where the run ended when b went down. If a is lost and only b is heard, no rule can tell the two apart.
So the copies can be trusted in just two cases: every machine that they name is heard, or the operator has listed all that are left. The list is a declaration, and each address on it must answer.

## The options

These were reasoned out, and only the chosen ones were built.

| Option | What it gives | Verdict |
|---|---|---|
| Give a newcomer ranks only once `copies` domains of the old machines know of it | A restoration needs no list | No. With two racks, a lost rack could never be replaced |
| Add the spares to the placement | No new kind of entry | No. The placement goes to every worker, and is kept for good |
| Keep the list in a file beside the log | No new format | No. A file is not ordered with the commits, nor fenced |
| **A `Roster` entry, written as machines join** | A copy that has a commit knows all who could follow | Yes. It is format 5 |
| Drop a silent machine from the roster | After a replacement, the next loss needs no `--step` | No. It may return and take over from the one that dropped it. Only a drain, a launcher's new list or a restoration drops one |
| Record a restoration in `went_back_at` | No new field | No. Readers walk back from that entry, and would cross the jump |
| Have each agent decode its copy in the scrub | No messages | No. It finds no missing row, and the leader must still send the entry. Checksums from etcd do both |

The roster is written by the coordinator's service, and not by its state machine. It is no decision, and so it leaves the simulator's seeds as they were.
At first it was written every 0.25 s while machines arrived. By arithmetic, a start of 512 machines would then have sent 600 MB of rosters. So it waits for the first placement, and rests 20 ms for each machine.

`commits/latest.py` has the verdict. The log in its place counts if no record knows of more: the notes beside the shards, etcd.json, hosts.json, the user's cache and the copies. Otherwise the copies count if they are beyond doubt.

## What it costs

Two workers and a spare on four cores of a busy machine committed each of 150 tiny steps. The median time for a commit was 45.4, 43.2 and 44.7 ms with 0.3.0, and 51.1, 50.2 and 47.2 ms now, in turn.
The spare's copy is one more synced write on the same disk. Other changes since 0.3.0 are in those numbers too. Nothing has been measured on many machines.

## The simulator

tests/simulation/log_worlds.py runs the real log, copier, verdict and restoration, with etcd as a dictionary. Each history loses etcd three times, with spares, partitions, emptied and returning disks, decay and killed restorations.
CI plays 100 seeds, at about half a second each, and 300 more have passed once. Nine mistakes are planted, and each is found.

It found one hole in the first version of this design. An old leader asked only the machines that it had no link to whether the log had been restored, and so missed those whose links had been refused.

## What is left

Two cases still let a run go on from an older step: a machine that is left out of `--from`, and an old etcd that is given new machines. A second operator's old hosts.json is the second case.

**No rule can prevent them.** Take racks a and b, with etcd in a, and three histories after step 2:

| History | What a sees | What b sees | What is promised |
|---|---|---|---|
| 1. b is destroyed, and c joins a | b is silent, c joins | nothing | a and c commit step 3 |
| 2. a is destroyed, and the log is restored from b | nothing | a is silent, `restore --from b` | the run goes on from step 2 |
| 3. The link is cut, and both happen | as in 1 | as in 2 | |

Each side of 3 gets exactly the messages of 1 or 2, and has the same disk, so it does the same. If c comes first, step 3 is passed over. If `restore` comes first, there are two histories.
More racks make it rarer, since all but one of the old ones must be silent at once, but they do not exclude it. So either promise must go, or a witness outside both racks must answer, and then the run needs a third place that is never lost.

| Option | Verdict |
|---|---|
| `restore` needs `--step` whenever any machine is missing | No. A machine is missing after every loss, so every restoration would be refused, and the operator would repeat the step that the refusal names. That flag also overrides the doubts that are real |
| A newcomer needs `copies` old domains, or the operator's word that the rack is lost | No. No rack of two could be replaced unattended, and a wrong word gives the same loss |
| Each disk notes whether it saw the leader go, or went first | No. A cut link looks like the leader's loss, and a power cut of both racks like going first |
| **Record what the restoration assumed, and hold each disk against it** | Yes. It prevents neither case, but [the commit is no longer deleted](bugs/restored_run_deletes_a_commit_that_it_was_not_told_of.md), and the first contact names it |

The first three were reasoned out, and not built. The hard part of the last is a commit that the old leader wrote and could not confirm. Every rack that was only cut off may have one, and must still rejoin.
The notes beside the shards tell the two apart, but are written just after the report. So a commit also counts if its roster is among the skipped entries, which takes a machine that the restoration did not know.
That can refuse a disk needlessly, if a machine joined and a commit was written in the moment before the cut. Naming the step ends that too.

tests/simulation/log_lapses.py plays such histories, 40 in CI, and finds five planted mistakes. Among them are counting only the notes, and counting every commit.

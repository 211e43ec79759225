# Slots: keeping finished steps in memory

## The problem

With the lab's 432 MB of state on each worker, a fault cost 0.2.0 about 14 s on either engine. Over half of that was running steps again that had finished, since `--commit-every auto` commits every 22 to 28 s at that size.
Committing every step is no answer. Even on tmpfs it took a step from 1.28 s to 1.66 s, and to 2.94 s with a second copy.

## The design

`protocol/messages/slots.py` describes it. These were the choices.

**A recovery commits the kept step, and does not just go on from it.** The third promise then holds to the letter, and the kept step passes through all that a commit does: checksums, the comparison of replicas, copies and the log's fence.
The price is one save. A window of steps runs meanwhile, and their events wait. If a rescue is cut short, the next try runs no step beside its save, since that step may be what kills the workers.

**The labels are in the agent, not in the slots.** The first sketch had a label in each slot, cleared before a write and set after. But the agent already knows which step the leader has kept, so it can give out slots itself, and take a label
away before it grants the write. That logic is then in the state machine that the simulator runs. The hash is only a backstop.

**Each worker has a file of its own.** A paused worker is replaced at once, but lives for up to a minute so that it can report its abort. Had it shared a file with its successor, it could have woken in the middle of a copy and spoiled a slot after
its hash had been checked. The cost is that a new worker allocates its pages again, 0.27 s for each slot of 432 MB.

**The file is written with `pwrite`, and not mapped.** On one busy core, for 432 MB:

| | Copy | Copy and hash, in pieces of 256 kB | The same in pieces of 64 MB |
|---|--:|--:|--:|
| `pwrite` | 190 ms | 213 ms | 295 ms |
| A mapping | 130 ms | 157 ms | 207 ms |

A mapping is a quarter quicker. But its pages count as the worker's, so `peak_bytes` would have grown by two states for every job, and a machine that runs out of pages kills a process that touches a mapping. A write just fails, and that step is not kept.

**A leader's successor gets the rest of the commit from the agents.** A commit holds the chain of batch hashes, the data's cursor and the counts of NaNs, which only the leader had. It sends them with each kept step. Each assignment renews or ends that record,
and a successor believes only what its direct predecessor stood by. So a rollback, a new command or a leader that has seen a corruption all break the chain, with no case for any of them.

**Only the loss of a process or a link is followed by a rescue.** A wrong bit often shows as a NaN, a deadlock or an error some steps later, and going back to the commit used to cure it. A rescue would have committed it instead.

**The leader grants keeps as it grants saves,** from the measured time of a copy: 1.2% of the time, or Young's interval once the run has failed. Short steps are kept once in a window, since the older slot is freed by the next grant.

## What it gains

Four machines of one worker, with 432 MB each, a spare and a standby, in network namespaces on an idle host. A step took 1.3 s on the native engine and 2.8 s on jax.
Seconds lost to one kill, as the mean and the range of six, with the two builds run in turn:

| | 0.2.0 | With slots |
|---|--:|--:|
| Worker, native | 12.4 (8.1 to 21.7) | 7.4 (4.2 to 11.2) |
| Leader, native | 17.4 (7.4 to 26.9) | 8.8 (6.5 to 13.0) |
| Worker, jax | 10.3 (6.4 to 13.7) | 9.0 (3.9 to 19.2) |
| Leader, jax | 17.3 (7.2 to 27.8) | 8.4 (2.9 to 15.2) |

Every repeated step gave the same loss. **The target of one step and 1.5 s is missed on this job.** A copy takes over 0.1 s, so 1.2% pays for one step in about nine. Half of the 24 kills came before the first keep after a commit, and gained nothing.
A job whose step takes over 80 copies keeps every step. With 1.6 MB a worker and steps of 0.3 s, a killed worker repeated none.

Those runs counted the distance to the next keep from the last save, which left up to half of the 1.2% unspent. We then tried earning keeps at a steady rate, and putting one off only when a save has just been made. In the simulator, with that job's times
and a commit every 19 or 24 steps, a fault then repeats 2.9 or 3.4 steps on average, where it repeated 4.3 or 4.0. That has not been measured on real workers.

**That change was undone at first.** No real run had measured it, and with it the schedule of seed 493 never ends: a rank goes back and forth between a machine with a dead disk and one that the leader cannot reach.
Undoing it only changes that seed's timing, and is no fix. The same faults still do that under 18 of 150 other seeds of the simulated world, and under none with no slots and no spoiled ones. The cause was [blame that fell on a spare](bugs/spare_is_blamed_for_the_machine_that_it_replaced.md).

## What it costs

`benchmarks/slots.py`, four runs of each build in turn, as the median and range of the mean step in ms:

| Job | 0.2.0 | With slots |
|---|--:|--:|
| `short` | 4.75 (4.04 to 5.01) | 3.88 (3.53 to 3.99) |
| `small` | 48.0 (43.6 to 49.3) | 44.3 (43.3 to 45.2) |
| `adam` | 119 (109 to 124) | 109 (108 to 110) |
| `long` | 4,420 (4,340 to 4,520) | 4,160 (3,690 to 4,410) |
| `short`, jax | 14.4 (11.9 to 16.3) | 11.3 (9.4 to 12.3) |
| `small`, jax | 86.1 (77.1 to 87.7) | 78.0 (76.0 to 78.9) |

**This shows no gain, and cannot show a loss of 1.5%:** the host withheld more processor time from the runs of 0.2.0. The one pair that it treated alike differed by -7% to +2.3%. So the limit rests on the budget, which is set from measured copies.
Timed inside the workers on a busy host, copies took 0.2% of the time for `short`, 0.8 to 1.0% for `small`, 1.0 to 1.1% for `adam`, and 0.7 to 1.0% for `small` on jax.
The first fill of each slot also allocates its pages, once in a worker's life, which the budget leaves out.

## Writing in place: not reached

A step could write its new state straight into the other slot. Only [a prototype](slots/in_place.py) of one worker's step was built, in plain JAX. On one idle core, with 432 MB:

| Rows in a batch | The step, donating its state | A copy and its hash | The step, into a slot | Its hash |
|--:|--:|--:|--:|--:|
| 8 | 252 ms | 108 ms | 90 ms | 24 ms |
| 192 | 519 ms | 105 ms | 357 ms | 23 ms |

The guess was that writing elsewhere would be a little slower, and an earlier trial of Adam alone had lost 5 to 16 ms. Here it is 160 ms *quicker*, because XLA copies two of the three leaves aside (288 MB) before it can update them in place.
Plain JAX also takes fresh pages for those at each call, so the gap overstates what Meshcut's workers would gain. Still, **in place is probably the better design for dense training, and the only one that keeps every step of this job.** It needs:

- a second form of the step, since frozen leaves must not be written again, and a job with no room must still donate. The two forms must give the same bits, or be pinned by the run;
- an allocator that puts XLA's results in the agent's file, and on GPUs a copy to the host beside the next step;
- a third slot, or a wait for the leader after each step, since step n + 1 overwrites n - 1 before the leader has kept n;
- a cheaper check than a hash of every step, which alone is 1.8% here.

None of that touches the protocol but `SlotFilled`. Copies on a partner would need `Slot` to name a machine, and `Keeping.choose` to count them.

## What went wrong on the way

- The record of a kept step first travelled with the next grant. When batches were the limit there was none for 0.3 s, and a killed leader cost two steps. Long steps now send it at once.
- A rescue could pass over a step of `--keep-every` whose save was still being written. That was found by reading, not by the simulator.
- A dead worker's file was freed at the next tick, by which time its successor could have filled a slot. The simulator's count of files found that in 3 of 3,000 schedules.
- The simulator's arithmetic reaches a fixed point on the middle rank of three after 16 steps. With frozen leaves that rank then has no shard, which the simulated copying does not expect. Schedules with frozen leaves therefore stay short.
- Two coordinators that cannot see each other take turns, and each turn goes back to the latest commit. With no commit in 42 s of steps, one schedule in 1,200 (seed 5541) passed the simulator's limit on time. It takes as long without slots.

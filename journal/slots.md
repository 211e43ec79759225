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

## What went wrong on the way

- The record of a kept step first travelled with the next grant. When batches were the limit there was none for 0.3 s, and a killed leader cost two steps. Long steps now send it at once.
- A rescue could pass over a step of `--keep-every` whose save was still being written. That was found by reading, not by the simulator.
- A dead worker's file was freed at the next tick, by which time its successor could have filled a slot. The simulator's count of files found that in 3 of 3,000 schedules.
- The simulator's arithmetic reaches a fixed point on the middle rank of three after 16 steps. With frozen leaves that rank then has no shard, which the simulated copying does not expect. Schedules with frozen leaves therefore stay short.
- Two coordinators that cannot see each other take turns, and each turn goes back to the latest commit. With no commit in 42 s of steps, one schedule in 1,200 (seed 5541) passed the simulator's limit on time. It takes as long without slots.

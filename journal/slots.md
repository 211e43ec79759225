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
its hash had been checked. A worker that has exited can do no such thing, so its successor takes over its file. That saves allocating the pages again, which took 0.11 to 0.26 s for each slot of 432 MB, and once over a second on a busy host.

**The copy is part of the search for NaNs.** See [below](#keeping-a-step-in-the-pass-that-looks-for-nans). The first version wrote the file with `pwrite`, and hashed each piece with XXH3.

**A leader's successor gets the rest of the commit from the agents.** A commit holds the chain of batch hashes, the data's cursor and the counts of NaNs, which only the leader had. It sends them with each kept step. Each assignment renews or ends that record,
and a successor believes only what its direct predecessor stood by. So a rollback, a new command or a leader that has seen a corruption all break the chain, with no case for any of them.

**Only the loss of a process or a link is followed by a rescue.** A wrong bit often shows as a NaN, a deadlock or an error some steps later, and going back to the commit used to cure it. A rescue would have committed it instead.

**The leader grants keeps as it grants saves,** from the measured cost of a copy: 1.4% of the time, or Young's interval once the run has failed. Short steps are kept once in a window, since the older slot is freed by the next grant.

## What the first version gained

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
Undoing it only changes that seed's timing, and is no fix. The same faults still do that under 18 of 150 other seeds of the simulated world, and under none with no slots and no spoiled ones. The cause was [blame that fell on a spare](bugs/spare_is_blamed_for_the_machine_that_it_replaced.md), and keeps are now earned.

## What the first version cost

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

## Keeping a step in the pass that looks for NaNs

A worker already read its whole state after every step, to count NaNs. So the question was how much a copy has to add to that. These are medians for 432 MB on one core of an Emerald Rapids, in a quiet minute:

| Pass | Time |
|---|--:|
| Reading only, as the search for NaNs does: the floor | 35 ms |
| `pwrite` into small pages, as at first; into huge ones | 115 ms; 89 ms |
| XXH3 on top of that, from the cache | 18 ms |
| Ordinary stores into a mapping, which first read each line | 106 ms |
| Stores that bypass the cache, with prefetching | 45 ms |
| The same, with only 2 MB mapped at a time: huge pages; small ones | 48 ms; 81 ms |

`native/slots` does the last, and sums each line while it is in a register. Each part by itself:

- **One pass.** A keep added 130 ms to a step, and now adds 20 to 25 ms on a busy host, where the whole pass takes 59 to 70 ms and the search alone 36 to 45 ms. The worker reports that difference, and the leader paces by it.
- **A window of 2 MB.** A mapping had been rejected because its pages count as the worker's. Dropping each window after use costs 3 ms, and adds 2 MB to `process_bytes`. Pages are allocated beforehand, so a machine that has none refuses the keep and kills nobody.
- **Huge pages.** Most kernels give files in memory none unless asked, by `MADV_COLLAPSE`. Where that fails the pass is slower, and fewer steps are kept.
- **Fletcher's sums in place of XXH3.** They were guessed to be free, and cost 6 ms with AVX-512, or 14 ms with AVX2. They are also the hash of repeated steps and of the snapshot, where XXH3 took 55 ms and they take 40 to 48.
- **A rescue's save writes the snapshot that the slot was read into,** which saves a copy of 0.1 s. A new leader no longer asks for a second save right behind it, for which the workers had waited 0.4 s.

`benchmarks/slots.py --jobs lab --faults 4` on an idle EPYC, three runs of each build in turn. Aborts had also become quicker by then, and jax still replaced every worker.

| | Native | jax |
|---|--:|--:|
| Mean step of 0.2.0, ms | 997, 1,055, 1,215 | 2,185, 2,139, 2,413 |
| Mean step now, ms | 1,111, 1,024, 1,217 | 2,422, 2,221, 2,395 |
| Lost to a killed worker, s | 1.0, 3.0, 0.8, 1.4, 1.7, 1.0 | 2.8, 2.0, 1.1, 0.8, 4.6, 1.1 |
| Lost to a killed coordinator, s | 1.5, 1.7, 1.2, 2.1, 1.1, 1.2 | 4.4, 0.4, 1.9, 2.3, 2.0, 2.4 |

So a kill costs 1.5 s or 2.2 s on average, and **21 of 24 kills met the target of one step and 1.5 s.** The budget does not quite pay for every step of this job, so some kills repeat a finished one.
**The limit of 1.5% on steps without faults is not shown.** The means are 2.6% and 4.5% above 0.2.0's, but one build's runs differ by 20%. It still rests on the budget, which follows the measured passes.

`kept_goodput --mesh data=2,model=2` kept 86.5% in one run on a host with three times as much work as cores, where the start alone took 40 s. So **95% is not shown.** Its six faults and a drain repeated three steps in all.

Later both builds ran side by side on 8 cores each, which they swapped, three times. The mean step against 0.2.0's was +0.8%, -2.9% and -6.9% for `small`, and -1.4%, +6.0% and -1.5% for `lab`. That is no loss on average, within noise above the limit.
On 5 cores of an EPYC, `kept_goodput --seconds 510` kept 87.8%. The start took 4.6% of the time, four steps that two silent machines lost 3.0%, standing still 2.7%, and the audit 0.8%.
At a fault every two minutes, noticing the silent ones takes 2% by itself.

What stands in the way now is the rescue's commit. It takes 2 s when four workers share a disk, and the first new step is reported only after it.

## Writing in place lost

[The patch](slots/in-place.patch) has real workers step among three slots. The step takes a second state, donated and unread, and XLA's pool hands out the slots' memory for it, so nothing is mapped over XLA's buffers. The digest was the same. It has no rescue, so it gives a lower bound on the cost.

An earlier prototype had found it 160 ms *quicker* than a donating step, and this one too ran 7% more steps of the benchmark's job than copying did. **That was an artefact of the job.** Its two small constants made XLA compute Adam's moments twice, and so copy 288 MB aside.
The decoder has no such copies, and `--xla_cpu_copy_insertion_use_region_analysis` removes them. Without the constants, and with every step kept:

| One worker with 432 MB and a batch of 32 rows | The step | The pass after it | Together |
|---|--:|--:|--:|
| No step is kept | 194, 192, 197 | 35, 34, 36 | 229 |
| Copying | 190, 195, 193 | 58, 61, 60 | 252 |
| In place | 219, 238, 230 | 41, 44, 42 | 271 |

These are ms of processor time on the busy Emerald Rapids, as the medians of three runs of each in turn. **Copying adds 23 ms, and writing in place 42.** By the clock on an EPYC, with four workers, the runs were too noisy to rank:
copying added 55, 42 and 68 ms to the median step, and writing in place 76, -149 and 32. So it may yet win on processors that read much faster than they write.

A store to another buffer first reads the line that it replaces, which an update in place has just read anyway. XLA's loops cannot bypass the cache, and the hash still needs its pass.
In place would also need a second form of the step, pinned by the run, and would copy whole any leaf that a step changes sparsely. All three slots would count as the worker's memory, and GPUs would still need the copy.

## Copies on a partner were not built at first

[They have been since.](partners.md) [The data's path](slots/partner.py) alone takes 426 ms of processor time for 432 MB: 200 ms to send and 226 ms to receive, encrypted, on a busy host. A whole commit takes 480 ms.
So on CPU workers a budget of 1% buys a copy every 43 s, and commits already come every 22 to 28 s. Both costs grow with the state, so no size changes that.

A host with idle cores could afford it. But with a failure every 12 hours and commits by Young's formula, all repeated steps together are an estimated 0.24% of the lab's run, which is the most that it could gain.
It would take two more states of memory and a port on every agent. So a machine that is lost or stays cut off still sends the run back to its latest commit.

## Under `meshcut.open`

A kept step is rescued only if the caller has its results, since nothing could make those again. The caller says so for each kept step, as it does for a commit.
Its replay stays, for the same reasons as [a stop's](stopping.md#the-replay-that-is-left).

## A cap that is nearly full

The main job on 512 workers had no slots. Its cap leaves 2,328,272 bytes and two states take 2,279,680, but the plan had added a huge page for rounding. The file now ends in small pages, and just fits.
That is luck: no plan is chosen for the slots' sake, so a job that needs rewrites to fit its cap on CPUs will often have none.

## What went wrong on the way

- The record of a kept step first travelled with the next grant. When batches were the limit there was none for 0.3 s, and a killed leader cost two steps. Long steps now send it at once.
- A rescue could pass over a step of `--keep-every` whose save was still being written. That was found by reading, not by the simulator.
- A dead worker's file was freed at the next tick, by which time its successor could have filled a slot. The simulator's count of files found that in 3 of 3,000 schedules.
- The simulator's arithmetic reaches a fixed point on the middle rank of three after 16 steps. With frozen leaves that rank then has no shard, which the simulated copying does not expect. Schedules with frozen leaves therefore stay short.
- Two coordinators that cannot see each other take turns, and each turn goes back to the latest commit. With no commit in 42 s of steps, one schedule in 1,200 (seed 5541) passed the simulator's limit on time. It takes as long without slots.

## One slot, and steps beside a rescue

Eight workers of 430 MB on a machine of 16 GB have room for one slot each, and not for two. So the main job had none, and on 16 machines a killed worker cost it 112 s.

- **Such a machine now has one slot.** Steps are granted two ahead, so taking its label away first would leave it useless for two steps in five. The label stays until a worker has filled the slot again, and the hash finds one that is torn.
  Using the snapshot as the second slot would close that gap, but a save that waits for room holds the snapshot for long.
- **Steps go on for as long as a rescue's commit takes,** up to 256 of them, once it has taken 2 s. Their events still wait.

With both, a killed worker cost 26 s in one run on other machines, although its rescue's commit took 55 s. Six steps were run again. In a later run one kill cost 10 s, and another 162 s, because it went back to the commit. We put that down to a slot that was half filled, which no event shows.

**A slot's first fill held up its step.** A virtual machine took 1.7 s to provide 430 MB, twice in a worker's life. That, and not the saves, was the difference between 0.2.0 and 0.3.0 in 40 steps of `benchmarks/large_state.py` on three workers.
A step whose slot has over 64 MiB, and has yet to get its memory, is now not kept.

`benchmarks/large_steps.py` then ran 0.2.0 and e3b20ce8 in turn on an idle EPYC of 32 cores, with 16 workers and four commits. All digests were equal.

| | 0.2.0 | e3b20ce8 |
|---|---|---|
| The whole command, s | 41.4, 41.2, 38.4 | 32.3, 30.0, 30.8 |
| The median step, s | 0.54, 0.58, 0.53 | 0.20, 0.23, 0.22 |
| The longest step, which waits for the disk, s | 9.9, 8.5, 8.8 | 10.0, 8.5, 10.3 |

No step now shows a slot's first fill. But the lead comes from the shorter step, which no change to slots or saves explains, and the change to slots was not timed by itself.

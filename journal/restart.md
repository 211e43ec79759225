# Starting and recovering on many machines

**The problem.** [4,096 workers](large-run.md) took 43 to 51 s to start, and 5.5 to 12 s from an abort to the next step. The start was a saturated leader, and
the recovery was the slowest worker's dials. On a small mesh, a killed worker's survivors also finished their matmuls before they could join again.

## The start

With 512 light agents, the leader spent 57% of a start in TLS handshakes and 19% in dealing out ranks again at every tick. Each agent cost it seven handshakes: the control connection,
two backups, the program, the log's copy, the recount, and after each recovery the kept commits. A handshake took 5 ms. Once a queue of them was longer than the callers' patience of 5 s,
the leader greeted only callers that had left, and the start never ended. Since the program holds a copy of the project, it is also 4.5 to 7 MB compressed where it was 229 kB.

| Change | What it saves the leader, for 512 machines |
|---|---|
| Agents pass the program on, and the leader only names sources (`program_tree.py`) | nearly 512 handshakes, and 2 to 3.5 GB with this repository as the project |
| The kept commits come on the control connection | 512 handshakes in each recovery, and a delay of up to 5.4 s before its first commit |
| The recount and the log's copies share their connections, and take turns with other work | 512 handshakes |
| Agents connect while the command traces (`lobby.py`) | nothing, but the one handshake that is left overlaps the tracing |
| Ranks are not dealt out again while machines arrive or fetch | about 1.5 s |
| A caller that has hung up gets no handshake | the collapse |

These are counts and profiles. The changes were timed only together, by `leader_load.py --seconds 14 --commit-every 4 --faults kill leader`, in turns on an idle AMD EPYC. The leader and etcd shared
one core. That benchmark starts its agents only once the leader leads, so the lobby has no part in it, and its program is tiny.

| Seconds | Before, three runs | After, three runs | Target |
|---|---|---|--:|
| All agents start, to the first step | 7.7; the other two failed: no step in 90 s, and no end in 130 s | 4.9, 5.3, 4.0 | 4 |
| of which until all have connected | | 3.5, 3.8, 2.6 | |
| A machine's death: the last abort, to the next step | 2.4 | 2.3, 1.9, 1.8 | 1 |
| The same after a lone leader's restart | 7.1 | 6.1, 4.9, 6.4 | |

**Both targets are missed.** What stands in the way of the start is 513 handshakes on one core. This host's OpenSSL is configured to prefer P-384: with X25519 a handshake took 1.2 ms, against 5.8.
Meshcut could name its own group, but would then override a site's policy, and on newer OpenSSL turn off its post-quantum exchange. We left that alone. Checking no client certificate saved only 0.4 to 0.9 ms.

A recovery is 0.8 to 1.2 s until the first agent joins, 0.4 to 0.5 s until the last has, and 0.6 s until the first grant has reached all. Its profile is flat: about ten messages for each machine, through asyncio's
TLS in Python. In those runs the leader was at 0.8 to 0.9 cores even before the fault, from the frequent commits and the backups' handshakes. Compressing the placements in the kept commits came
after them, and was 0.3 s of the leader's time before. Untried: uvloop, sending each log entry once rather than twice, and one entry for a generation and its placement.

**`submit`** carries its trial's files of the compiler's cache to the coordinators. With an empty cache, preparing the tiny decoder for 4,096 workers takes 19 s of processor time, and with those files in its cache 1.2 s.
They still trace. That is how they find a job whose data has changed its program since it was submitted, so handing over the whole prepared run would have been a guess.

## Connections

| Design | For | Against |
|---|---|---|
| Dial the next generation's connections in the background | no stale byte exists | twice the sockets and keepalives, all the dials during the first steps, and nothing for a second fault soon after. Not built |
| **Keep each connection, and skip to a marker** (`kept.py`) | one packet each way, and no dial | stale bytes are received, though never parsed. New keys and the header's generation would each catch one |

A lost machine now costs its own workers' dials. Shared memory is still made afresh, since that needs no network. **The gain is not measured:** it lies in the slowest of 65,000 dials between real machines, and on one host a worker dials in 7 ms.

Two things went wrong. A connection that one end had given up stayed open, because a traceback still held the old generation's duplicate of it, so it is now shut down as well as closed. And we first thought that markers could also serve a
worker that gains peers inside a generation. They cannot, since a peer that is still in its last collective would read one as a message.

## Processes

`benchmarks/aborts.py`, in turns on the same host, with the three rows side by side on cores of their own. Each figure is the median time from a kill to the `resume` event, which waits for the commit of the kept step.

| | Before | After |
|---|---|---|
| native, 4 workers of 432 MB: kernels halt within a tile | 2.93, 2.68, 2.79 | 1.48, 1.86, 1.95 |
| jax, 8 workers of 10 MB: processes are kept | 0.63, 0.60, 0.56 | 0.51, 0.27, 0.42 |
| jax, 4 workers of 432 MB: the same | 1.93, 1.71, 1.78 | 1.68, 1.87, 2.01 |

**Keeping the jax engine's processes gains little,** which we had not expected: about 0.2 s, and nothing that shows with a large state. A fork was already cheap, and the dear parts stay, namely the new group, Gloo's dials and loading the code.
It also brought a danger. The memory bound assumes that a worker has no snapshot while it loads, and the first prototype ended a run at the kernel's limit. So a worker stays only if it has room to load again. One that
had outlived six aborts had 2 MiB more than after one, and as many threads and files.
That growth, 0.1 MB and 16 mappings an abort, was ours: `stacks.cc` maps a stack for each thread of a client's loader, and assumed that a worker has one client for life. It now unmaps each when its thread is joined, and over 12 aborts a worker's 1,951 mappings and 148 MB did not change.

**On GPUs every worker is still replaced, at once.** A survivor is nearly always inside NCCL, so waiting a second for it would only add that second. JAX's experimental abort of collectives could change that, and needs several GPUs to be tried.

A spare's message plans take 0.18 s a worker on the mesh of 4,096, against 0.21 to 0.23 before two small caches. With eight workers to a core, that is still 1.5 s of a recovery that needs a spare.

## Repeated steps stay the slowest 1%

A step is one executable whose collectives need every worker, so it cannot be run in pieces between other steps. Running it beside them would need a second state and a second set of temporaries, which is twice the memory.
And idle time is used already, since batches are made ahead: with a batch every 0.15 s and `--audit 0.1`, the mean step took 0.1544 s, against 0.1545 with no audit. With no idle time, a repeated step took 48.0 ms against 24.6,
so nothing but the second run is left to remove. Those are single runs of one worker on a busy host. A default below 1% would move the percentile and nothing else, so it was not changed.

## The leader's part in a recovery

A profile of three recoveries of 512 light agents had no peak, so we counted messages. Each machine cost the leader about 15 between the fault and the first grant, and half of those were not needed by then.

| Change | What it takes from before the first grant, for each machine |
|---|---|
| An agent sends no news while the leader writes the next generation, or before its first batch | two or three statuses |
| A generation's first statuses have the hashes of two batches, and not of eight | decoding and comparing those was 25% of the profile |
| 32 machines of distinct domains get a log entry at once, and the others 2 s later | two requests and their answers, one with the 40 kB of a placement |
| The question for the kept commits comes 0.4 to 1.3 s later | a request and its answer, 7% of the profile |
| The members' failure domains are counted once, and not at each review | 6% of the profile |
| A backup connection gets the present start when it is made | the whole start, about 100 kB, if that connection had since become the best |

They were timed only together, with `leader_load.py` on 6 cores of a busy EPYC, old and new in turn. From the abort to the next step took 1.2 to 2.8 s before (six faults), and 0.5 to 1.35 s after (nine).
A start took 5.3 and 7.2 s before, and 4.6 to 6.2 s after. So **the targets of 1 s and 4 s are not met there.** Four of the five runs did not get to report the leader's death, probably because of their limit of 110 s. uvloop was not tried, since asyncio's own reading and writing was only a fifth of the profile.

**On real machines the leader is the smaller part.** With eight workers to a core, 40 machines stepped again 1.4 to 4.0 s after an abort, and the leader had told them to join within 0.2 to 0.5 s. The rest is the workers' own processor time.
Message plans now take 0.12 s a worker on the mesh of 4,096, against 0.19, and a worker begins them as soon as it hears of a rank: during the placement, or [while a machine is only suspected](partners.md).

**A start is bound by loading.** Each worker takes 0.2 s to load the step and `init`, nearly all of it inside XLA, which parses the whole HLO again. A second load in the same process takes as long, so nothing can be warmed up.
It cannot be done once before the fork either, because a client has threads. With the batch loader's imports that is 2.7 s of one core here, and it was 3.5 to 6.7 s on the real machines.

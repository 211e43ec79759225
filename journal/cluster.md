# On real machines

The machines were virtual ones with AMD EPYC processors, local disks and no shared file system, so every run had its log in
a three-member etcd, two copies of each shard and a standby coordinator. Their traffic goes through tunnels that use
their own cores. Speeds differ between machines by a factor of two and drift from minute to minute, so **step times that
differ by under 20% mean nothing unless their runs alternated**. Clocks disagreed by up to 0.1 s. Each figure is from one run
with the default links, unless it says otherwise. `benchmarks/README.md` lists the scripts.

## 512 workers on 64 machines

Decoder "deep" on 64x8, 8 cores a machine, two spares, a commit after every step (ba0566c).

| | planned | measured |
|---|--:|--:|
| Bytes sent in a step, worst worker | 254,180,764 | 254,180,764 |
| Resident memory, worst worker (the arrays' bound is 62.8 MB, of a 67.1 MB cap) | 248 MB | 210 MB; 215 MB with faults |
| Median step of 79 | 3.03 s | 2.35 s (1.96 to 3.87) |
| Command to the end of the first step | | 11.6 s cold, 5.0 s warm |
| Coordinator, over 100 s | | 6.8% of a core |
| An agent, which also copies the shards | | 10 to 14% of a core |

An export after one step was compared with plain JAX on one device. All 38 leaves agree: the worst is off by 2.3e-6, and
may be by 1e-4. Runs without commits had medians of 2.33 to 2.51 s, so their cost is lost in the noise. Two socket
options later took the step to **1.82 s** (below).

## Against JAX

`benchmarks/peer` in the one-line style, on the same machines, straight after Meshcut. It was too slow to alternate. Its
losses equal ours to six digits.

| "deep" | Meshcut | JAX, first step | JAX, later steps | ratio |
|---|--:|--:|--:|--:|
| 64x8 on 64 machines | 2.35 s | 259 s | the second was unfinished after 99 s, when we stopped it | over 40 |
| 16x8 on 16 machines (3a48062) | 3.20 s (2.80 to 4.30) | 54 s | 42 and 47 s | 14 |

The target was 2. The ratio says more about Gloo on these links than about XLA: at 512 a machine held 5,600 connections and
sent only 6 MB/s, in packets of 230 bytes on average. JAX had the machines' default TCP settings, and no other style was tried.

## Failures

Times are seconds from the fault. "Lost" is the wait for a step that had not been reached before, less a usual step, so
it includes replaying, and is uncertain by the spread of one step: about a second.

| workers (machines) | usual step | fault | aborts | median | worst | next step ended | lost |
|---|--:|---|--:|--:|--:|--:|--:|
| 16 (4) | 1.7 | worker killed | 15 | 0.03 | 0.04 | 1.8 | 5.2 |
| | | machine paused | 12 | 4.96 | 4.97 | 8.9 | 13.9 |
| | | machine cut off | 16 | 4.55 | 4.56 | 9.2 | 13.0 |
| | | coordinator's machine destroyed | 12 | 4.68 | 4.92 | 8.3 | 10.0 |
| 128 (16) | 3.4 | worker killed | 127 | under 0.1 | 0.1 | 4.1 | about 3.5 |
| | | machine paused | 120 | 4.75 | 4.84 | 8.5 | 7.2 |
| | | machine cut off | 128 | 4.58 | 4.67 | 8.6 | 7.2 |
| | | coordinator's machine destroyed | 120 | 4.85 | 4.96 | 11.0 | 11.1 |
| 512 (64) | 2.6 | worker killed | 511 | 0.02 | 0.06 | 2.0 | 1.3 |
| | | worker killed | 511 | 0.01 | 0.05 | 4.2 | 5.7 |
| | | machine paused | 504 | 4.97 | 5.01 | 8.2 | 6.1 |
| | | machine cut off | 512 | 4.32 | 4.36 | 7.4 | 5.7 |
| | | coordinator's machine destroyed | 504 | 4.74 | 5.16 | 8.2 | 6.8 |

The 16 workers ran "small" on 4x4 and committed every third step (a634182), which is why they lost more than the others.
The 128 ran "deep" on 16x8 (3a48062). Every run ended with the digest of an undisturbed one, which for the 16 came from one
Intel machine. No event marks the start of a step, but after a crash at 512 workers
the new epoch began within 0.03 s and its first step had *ended* within 4.2 s, against a target of 5 s for its start.
Size made no difference to abort times: they are the 5 s of silence, or nothing.

The independent checker found no violation at 16 or 512 workers. **At 128 it reported one**: aborts 21 s after the worker
was killed. The record shows otherwise. The victim's clock was 0.09 s ahead, so all 127 aborts and the resume were stamped
just *before* the kill, and the judge matched it with the next fault's aborts. That row was read from the events by hand.
The judge was then mended by someone else, and finds no violation in the same record ([promise-checks.md](promise-checks.md)).

**Goodput with a failure every five minutes.** 512 workers ran for 665 s with a commit after every step (e193e71). The
coordinator's machine was paused for 36 s, and 300 s later another machine was destroyed. They cost 5.8 and 10.7 s, and
the run kept **97.7%** of the speed of its own undisturbed steps (target 90%). Derived from those: 96.4% if the dearer one
came every 300 s.

## Why the step is not near the bound

This is what we thought at first. [streams.md](streams.md) corrects it, and has the later figures.

The plan sends 285 MB a step out of each machine. With all 64 flooding 16 connections each, plain TCP delivered 334 to
859 MB/s to a machine (median 515), and an idle round trip took 0.5 to 1.1 ms. The slowest machine gives a bound of
0.85 s. The step took 2.8 times that, and **after the cure below it takes 2.1 times: the target of 1.5 is missed.**
Against the median machine it is 3.3.

We had expected 45 to 135 MB/s, from single connections, and so that bytes would decide the step. They do not. A
timeline of the first two steps (`--trace`), in milliseconds, as the mean over workers:

| | step 1 | step 2 |
|---|--:|--:|
| Gathering all weights before the layers, and reducing all gradients after them | 858 | 864 |
| Arithmetic (the slowest worker's: 572 and 489) | 377 | 339 |
| Everything else | 623 | 1,368 |

The two collectives that carry most bytes run at about the bound, but nothing overlaps them. The 500 collectives inside
the layers stay within a machine and take about 0.2 s. The rest is a dozen small collectives between machines, around the
embedding, the loss and the gradient's norm. Each takes a few milliseconds for the last worker to arrive and 50 to 250
for the average one, because all wait for the slowest machine or connection. Each machine retransmitted 150 to 290
segments a second, its tunnels included, and among 512 workers somebody is always unlucky. The planner prices a round at
its usual latency, and not at its worst.

What we tried, as the median of 7 to 11 steps at 512 workers:

| | seconds a step | |
|---|---|---|
| Nothing: BBR, and retransmission after 200 ms at the soonest | 2.33 | |
| Cubic alone | 2.31 | one run |
| Retransmission after 10 ms alone | 2.44 | one run |
| Both, as the machines' settings, alternating with neither | 1.90, 1.97, 2.10 against 2.51, 2.40, 2.43 | |
| **Both, as options of our sockets, alternating likewise** | **1.82, 1.81, 2.16 against 2.61, 2.42, 2.40** | kept (3a48062) |
| Planning for 20 ms a round and 60 MB/s a worker (490 collectives, not 546) | 1.92 | one run, with BBR |
| Planning for 50 ms a round and 20 MB/s (442 collectives) | 2.20 | one run, with BBR |
| The kept options, and links from `meshcut calibrate` (21 s; 49 MB/s a worker, 1.6 ms) | 1.83; predicted 1.53 | one run |

On four machines the same settings had given nothing beyond noise ([transport.md](transport.md)), and after the first
three single runs here we wrongly wrote them off again. Only alternating showed the gain. We have not shown why it takes both. The
10 ms needs Linux 6.15. Still open: overlapping the two large collectives with the layers, which could hide up to 0.5 s,
and a price for a round that grows with the number of machines in it, which the 1.92 hints at.

## Shards of 430 MB, and two bugs

`benchmarks/large_state.py` on 10 workers over 5 machines (a634182). A commit came about 8 s after its step, copies included.
The power was cut on all machines at once, twice, each time with saves in flight or just made. The run resumed from the
last reported commit both times. Its final digest and its 4.3 GB export (43 s, from all five machines) equal those of an
undisturbed run on one machine. **But the run went badly on the way**, and showed two bugs that small states had hidden:

1. With a commit asked for every 2 s, writing outran copying. Eight saves were allowed to be open, which filled the 8 GB
   disks, and their copies competed, so that nothing was committed for 40 s. Now only two may be open unless saves are quick,
   and the oldest is copied first (e084dc1).
2. After the power cut those saves were garbage, but agents kept them for a whole epoch, and four saves failed for lack of
   space. An agent dropped the first order to collect, which came before it knew that its disk was its own (e084dc1).

The same job after those fixes (3a48062), again with two power cuts, committed every 6 to 11 s while it ran, failed no save, and reached
the same digests at steps 10 and 100.

## Faults under load

Six machines of 2 cores: ten workers and a spare, two coordinators and three etcd members among them. A decoder of 3
million parameters took 0.12 to 0.15 s a step and committed every fourth, and an export ran every 20 s. One schedule of 27
faults in six minutes was recorded and judged by the checker
([how](../docs/internals/checker.md#on-real-machines)). The second run had other victims, and two machines were also destroyed and
replaced by new ones.

| commit | faults | violations | metrics and digests, and exports, equal to an undisturbed run's |
|---|--:|--:|---|
| e4e36f9 | 27 | 0 | 2,874 and 17 |
| e193e71 | 29 | 0 | 4,376 and 25 |

Those two runs together:

| fault | injected | slowest worker's abort: least and worst, in seconds |
|---|--:|---|
| Worker, agent, coordinator or all of a machine's programs killed | 10 | 0.02 to 0.16 |
| Worker, agent, coordinator or machine paused for 12 s | 8 | 4.87 to 5.16 |
| Partition of one or two machines | 4 | 5.17 to 5.40 |
| One-way partition, in either direction | 4 | 5.20 to 5.42 |
| Power lost on one machine, which came back with its disk intact, empty or corrupt | 8 | 0.45 to 0.80 |
| Machine destroyed and replaced: an etcd member's, then a coordinator's | 2 | 5.15 to 5.20 |
| Power lost everywhere | 4 | nobody was left to abort |
| An etcd member killed or paused; SIGTERM | 6 | none required |
| Clock a day ahead, full disk, slow disk, slow lossy link, pause of 2 s | 10 | none allowed, and none came |

The run kept the machines about 70% busy. It saved twice a second, but power cuts were not aimed at a save.

## The final code (9b2eab7)

**The same schedule of 27 faults**, on six new machines: no violation. The worst abort took 5.14 s, and 2,183 metrics and
digests and 15 exports equal an undisturbed run's. With the two runs above that makes 83 faults.

**512 workers again**, on 65 new machines, because the planner had changed: the plan now has 590 collectives, not 546, and
sends 280 MB out of a machine. The median of 24 steps was **2.09 s** (2.00 to 2.60) with a commit after each. That is within the
earlier 1.81 to 2.16, but the machines were others and those runs did not commit, so we cannot say which plan is faster. It
sent exactly what it planned, and held 199 MB of a promised 236. Its first loss and gradient norm equal the earlier plan's;
its state was not compared with one device's again.

In a second run a worker was killed (worst abort 0.04 s, next step ended at 2.4 s) and the coordinator's machine destroyed
(5.09 s; 10.3 s lost). The checker found no violation, and the digest is the undisturbed one. The third step after that recovery
took 9.8 s, with no abort. It is not in the 10.3 s, and may or may not be an after-effect.
Steps of 4 to 7 s had come now and then in other runs too, and we did not find out why.

## With streams (b8aa4ad)

512 workers on 64 new machines, one spare, no standby coordinator, and a commit after each of 36 steps. The step times and their
comparison are in [streams.md](streams.md). It sent exactly what it planned, and held 207 MB at most.

| fault | aborts | median | worst | next step ended | lost |
|---|--:|--:|--:|--:|--:|
| worker killed | 511 | 0.03 | 0.07 | 3.0 | 2.9 |
| machine paused | 504 | 5.00 | 5.02 | 7.3 | 7.9 |

The checker found no violation, and every digest is the undisturbed run's. All 38 leaves of the first step agree with one device: the
worst is off by 2.4e-6, and may be by 1e-4. **That export was slow**: 157 s for 547 MB from 65 machines with `--from`, partly beside training,
of which the first 35 s wrote nothing. Our first try failed, because we had given the servers only 150 s.

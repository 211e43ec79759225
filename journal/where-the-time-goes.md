# Where the main job's time goes

**The question.** One host cannot give 512 workers a core each, or a network between them. So where does the main job's time go on
64 machines, from the command to its last commit, beside the least that they could need? And which machines are last, and why?

**The latest run, [with 220 GB of state and three faults](#after-on-64-machines), kept 57% of its throughput.** The sections are in the order of their runs.

**The first answer: a step takes 2.0 s where the cores need 0.20, and workers wait for each other for three quarters of it.** The machines are
seldom busy, and disks never matter. So the gains lie in how workers coordinate, and in the planning before the first step.

## The set-up

`benchmarks/phases` trained the deep decoder on 512 workers, under its cap of 64 MiB, with local disks, two copies and no spare. The 64 virtual
machines had eight cores of an AMD EPYC each, some without AVX-512. Their traffic goes through tunnels on those same cores. The code is fbbaa75f.
There were three single runs: one with an empty cache and a trace, one with a warm cache and a killed worker, and one of 0.2.0 with a kill.
All their losses are equal, and so are the digests of the steps that several of them committed. The runs took 67 core-hours.

## The limit

| | Least time | How it is counted | Measured | Multiple |
|---|--:|---|--:|--:|
| A step's arithmetic | 0.20 s | 9.33 TFLOP of the model's own, over 45.7 TFLOP/s: the sum of all cores' measured rates of multiply-adds | 1.99 s; 0.2.0 took 2.30 | 10 |
| A step's traffic, which could overlap that | 0.13 s | This plan's 41.7 MB out of a machine, at the median link's measured 325 MB/s. The slowest link needs 0.30 s | | |
| A warm start, to the end of step 1 | about 2 s | An estimate: importing JAX, a few round trips of 2 ms, and one step | 15.3 s | 8 |
| A cold start | the same, and one build by XLA | | 56.3 s | |
| A killed worker | 2.0 s | One step at today's speed | 6.8 s to the first new step; 0.2.0 took 15.8 | 3.4 |
| 40 steps with that kill, from the command | about 10 s | The rows above, with steps of 0.20 s | 101 s | 10 |

## The phases

Times count from the first machine's launch. The shares are of all 512 cores, by the kernels' counters, from the 90% of the phase before to this one's.

| Cold, and traced | Half, s | 90%, s | Last, s | Computing | Kernel, mostly sending | Disk | Taken by the host | Idle | What the idle ones wait for |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| The leader has the program | 43.5 | 43.5 | 43.5 | 1% | 1% | 0% | 0% | 98% | one core that plans |
| Agents have started | 46.2 | 47.1 | 47.4 | 1% | 0% | 0% | 0% | 99% | their next try to reach the leader |
| Workers have ranks | 50.1 | 50.7 | 50.9 | 6% | 10% | 0% | 1% | 83% | the leader, which sends the program to each in turn |
| Workers have connected | 53.1 | 53.2 | 53.3 | 25% | 13% | 0% | 1% | 61% | each other |
| The state is initialised | 53.1 | 53.3 | 53.3 | 3% | 9% | 0% | 2% | 86% | |
| The first step | 56.3 | 56.3 | 56.3 | 21% | 12% | 0% | 2% | 64% | each other |
| Step 12 | 79.4 | 79.4 | 79.4 | 31% | 10% | 0% | 2% | 57% | each other |
| Its commit | 79.8 | 79.8 | 79.8 | 9% | 9% | 0% | 2% | 80% | the copies and the log |

| Warm, with a kill | Half, s | 90%, s | Last, s | Computing | Kernel | Disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The leader has the program | 6.4 | 6.4 | 6.4 | 5% | 2% | 0% | 0% | 93% |
| Agents have started | 6.5 | 6.7 | 6.7 | 2% | 1% | 0% | 0% | 98% |
| Workers have ranks | 10.6 | 10.8 | 11.0 | 3% | 4% | 0% | 0% | 92% |
| The first step | 15.3 | 15.3 | 15.3 | 30% | 16% | 0% | 2% | 52% |
| A worker is killed, in step 12 | 35.67 | | | 33% | 11% | 0% | 2% | 54% |
| Workers have aborted | 35.69 | 35.70 | 35.71 | 15% | 8% | 1% | 3% | 73% |
| The run resumes, from step 9 | 35.8 | | | 12% | 7% | 0% | 2% | 78% |
| Step 10 | 38.4 | | | 28% | 11% | 0% | 3% | 58% |
| Step 12 | 42.4 | | | 31% | 10% | 0% | 3% | 56% |
| Step 40 | 100.7 | | | 31% | 10% | 0% | 2% | 57% |
| Its commit | 101.3 | | | 8% | 8% | 0% | 3% | 81% |

The counters are measured. The last column of the first table is inferred from the order of events. No phase has a long tail, since the last
machine is at most 0.3 s behind the 90%. Collectives hide the tail inside the step, where it shows as waiting.

## Inside a step

These are steps 2 to 4, which the trace slows to 2.35 s. Untraced steps took 1.99 s at the median, 2.31 at the 90%, and 3.16 at worst.

| A worker's step, s | Median worker | 90% | Most |
|---|--:|--:|--:|
| Computing | 0.49 | 0.64 | 1.08 |
| Copying and sending in collectives | about 0.04 | | |
| Waiting for other workers | 1.82 | 1.89 | 1.97 |
| Saving, and waiting for a batch or the lease | 0.001 | 0.002 | 0.015 |

| Step 3, in order | Seconds | What holds it up |
|---|--:|---|
| Each stage gathers its weights | 0.23 | links; nothing is computed meanwhile |
| The forward pass through 16 stages | 0.55 | 31 ticks for 16 microbatches, so half of it is a bubble |
| The loss, spread over all machines, and its sum | 0.22 | collectives that wait for the slowest of 512 workers |
| The backward pass, with its recomputation | 0.86 | the same bubble, and one machine in the fifth stage, which is never idle |
| The gradients are summed, and the state updated | 0.36 | links, and then three small collectives over the whole mesh |

**Why the last were last.** The median machine lost 0.9% of its processor time to its host, and the worst 29%. That one computed for 1.08 s a step, and the next, which
lost 14%, for 0.97 s. Which machines these are changes within a minute. With no such machine the plan predicts 1.0 s, so about half of the gap is slow machines and links,
and half is the plan: bubbles, recomputation, and traffic that nothing overlaps.

## What follows, by size

1. **The step.** One schedule for the forward and the backward pass would remove the loss's barrier and the recomputation, and more laps would shrink the bubbles.
   Gathering and summing weights beside the ticks would hide up to 0.6 s. A slow machine can only be moved away from, which needs a spare.
2. **Planning** takes 43 s on one core, while 511 are idle.
3. **A warm start** does in turn what could overlap: 6.4 s of imports and tracing, 4.4 s of handing out the program, and 2.5 s of connecting.
4. **A kill** repeated two finished steps, which cost 4 of its 6.8 s.

**Wrong guesses.** We expected a tail in starting and connecting, and there is none at this size. We also expected commits to show, and they take a worker 1 ms a step.
We first blamed the 4.4 s on importing JAX, but agents do that while they wait.

## After the lobby, the tree and kept connections

**The question.** Do those changes, and cheaper slots, shorten the start and the kill on 64 machines?

These were other machines, so the two columns did not alternate, and each is one run. Their cores were twice as fast, at 89.7 TFLOP/s in all, and their hosts far busier.
The code is 5684145a, but for a change to how files are watched. The runs took 49 core-hours. Their losses differ from the first machines' in a last bit, which we put down to the
instruction set and did not check. The traced run and the one with a kill have equal digests at step 12.

| Seconds, to the last machine | Before | After |
|---|--:|--:|
| Cold: the leader has the program | 43.5 | 32.2, on a faster core |
| From there until all agents have started | 3.9 | 0.06 |
| From there until all workers have ranks: cold; warm | 3.5; 4.2 | 2.2; 1.6 |
| From there until they have connected, cold | 2.5 | 2.4 |
| A warm start, to the end of step 1 | 15.3 | 10.8 |
| A step: median; 90% | 1.99; 2.31 | 2.13; 3.02 |
| The least that its arithmetic needs | 0.20 | 0.10 |
| A traced step of the median worker: computing; waiting | 0.49; 1.82 | 0.28; 2.53 |
| Processor time that the host took: median machine; worst | 0.8%; 26% | 4.4%; 25% |
| From a kill to the resume; to the first new step | 0.13; 6.8 | 0.17; 9.0 |

- **The start gained what was expected** from the lobby and the tree, and nothing in connecting.
- **Cores that are twice as fast gained nothing.** So the step is set by waits: for the machine whose cores are taken away just then, and for the links. That is what stands in the way, and no change here touched it.
- **The kill repeated three steps, because the job had no slots.** Its cap left 2.3 MB, and the plan counted a huge page on top of them. That is mended, but was not run again at this size.

## With the stages' traffic in the background

**The question.** A replay of the traces says that sending weights and gradients beside the microbatches saves 0.2 to 0.35 s. Does it on 64 machines, in alternating runs?
And is a plan with 32 microbatches, which the search predicts to be slower, faster there?

**A second question.** Cores are idle for 70% of a step, and yet hosts take up to half of some. A virtual core that halts must be scheduled again by its host, and every wait for another machine halts.
Does polling in those waits shorten the step? One host cannot say, since its workers outnumber its cores.

**The answers.** These hosts were far busier than the first: the worst took 40% to 57% of a machine's time, and the median 5%. So only runs on the same machines compare. The two visits took about 200 core-hours.

| Median step, s, in alternating runs | First visit | Second visit |
|---|--:|--:|
| Before the background traffic | 4.79, 5.07 | |
| With it | 4.06, 3.22 | 3.48, 2.44, 3.13 |
| With 32 microbatches, each split over two workers | 6.97, 7.02 | |
| With 8 microbatches | | 3.62, 3.38 |
| With [polling](staying-awake.md) | | 2.42, 2.21, 2.78 |

- **The background traffic gains 26%,** with the same digest. That is 1.3 s, where the replay had said 0.2 to 0.35.
- **The search's choice of 16 microbatches holds.** Twice as many meetings take twice as long, although the bubble is smaller.
- **Half of the critical path is one machine's own arithmetic.** In the trace that is 1.8 to 2.2 s of 3.4 to 4.3, on a machine that computes three to four times as slowly as the median. No schedule hides that.

## Where it goes now

This is cd6586af, with the background traffic and the polling, on 64 more machines. It took 94 core-hours. In each run the worst host took 40% to 67% of a machine's time.
The runs came in the order of the first row, with others between them, so they did not strictly alternate. All that reached step 9 have the same digest there.

| | Now | Before both changes, at 1d9e7f83 |
|---|--:|--:|
| Median step of each run, s | 2.56, 2.88, 2.45; then 3.05 with a kill; then 3.87 with a trace | 4.09, before the run with the kill; 3.02, after it |
| Cold: the leader has the program, s | 29.0 | 27.5 |
| A warm start, to the end of step 1, s | 9.2 to 13.9 | 11.3 |
| From a killed worker to the end of the first new step | 3.6 s, with no step repeated | not run; 9.0 s and three steps on earlier machines |

The mean of the four untraced runs is 2.7 s, against 3.6. The hosts' load moves a run by as much as that, so the earlier pairs are the better evidence for each change.

| The traced run | Half, s | 90%, s | Last, s | Computing | Kernel, mostly polling | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| The leader has the program | 5.1 | 5.1 | 5.1 | 5% | 2% | 1% | 92% |
| Workers have ranks | 7.2 | 7.3 | 7.4 | 4% | 3% | 2% | 90% |
| They have connected | 10.2 | 10.2 | 10.4 | 18% | 16% | 8% | 58% |
| The first step | 14.3 | 14.3 | 14.3 | 25% | 39% | 10% | 25% |
| Step 6 | 34.2 | 34.2 | 34.2 | 25% | 39% | 11% | 25% |
| Its commit | 35.6 | 35.6 | 35.6 | 4% | 5% | 7% | 85% |

| A traced step, s | Median worker | 90% | Most |
|---|--:|--:|--:|
| Computing | 0.48 | 0.80 | 1.36 |
| Waiting for other workers | 3.65 | 3.74 | 3.83 |

**The step is still over ten times what the cores need.** The five machines that compute longest, for 1.0 to 1.4 s, are among those whose hosts take most, 26% to 54%. A pipeline runs at its slowest stage's pace, and with
its bubbles that machine alone would make a step of about 2.6 s (an estimate: 31 ticks for 16). So on these machines the next gain is to move work away from the slow ones, which needs spares and was not tried.
On machines that keep their cores, it is the bubbles and the recomputation.

## With spares

**The question.** Half of the critical path is the arithmetic of a machine whose host takes its cores. Meshcut moves such a machine's ranks to a spare, but no run at this size has had one.
Do eight spares shorten the step by more than the eighth that they cost? And how do the wheels of 0.3.0 and 0.2.0 compare, in alternating runs? One host has no such slow machines, and no network.

**The answer: spares do not pay on such hosts, and 0.3.0's lead over 0.2.0 is within the hosts' noise.** Both releases were installed from wheels, and 0.3.0 was 7a752f39. The 72 machines took 149 core-hours.
All runs that reached step 10 have the same digest there, in both releases, and with moves or a kill. The runs are in their order, and most had 12 steps.

| Run | Median step, s | To the end of step 1, s |
|---|--:|--:|
| 0.3.0, cold | 3.87 | 38.5 |
| 0.3.0 with eight spares, 50 steps | 2.57 | 11.5 |
| 0.2.0, cold | 3.10 | 38.8 |
| 0.3.0 | 2.33 | 9.9 |
| 0.2.0 | 3.06 | 12.1 |
| 0.3.0 | 2.58 | 9.4 |
| 0.2.0 | 2.83 | 10.5 |
| 0.3.0, with receive buffers that start at 4 MiB | 2.31 | 8.5 |
| 0.3.0 | 3.21 | 9.7 |
| 0.3.0, with those buffers again | 3.02 | 12.5 |
| 0.3.0, traced | 3.23 | 11.8 |
| 0.3.0, with a killed worker | 3.11 | 11.2 |

- **Spares.** Meshcut named eight slow machines within 17 steps, and moved six at once, for one step of 6.4 s and no abort. The median step went from 2.6 s to 2.5, which is far less than the eighth that the spares cost.
  Six other machines turned slow in the next 22 steps. So we had guessed wrongly that a few machines stay slow. The hosts' load wanders, and no placement escapes it.
- **The releases.** 0.3.0 won two of the three pairs, and its own runs range from 2.3 to 3.9 s.
- **Larger receive buffers** show no gain that stands out from that range, so nothing sets them.
- **The kill** cost 4.1 s to the end of the next step, and no step was repeated.

| The traced run | Half, s | 90%, s | Last, s | Computing | Kernel, mostly polling | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| The leader has the program | 5.0 | 5.0 | 5.0 | 6% | 2% | 1% | 91% |
| Workers have ranks | 5.5 | 5.6 | 5.9 | 15% | 8% | 2% | 74% |
| They have connected | 8.1 | 8.2 | 8.4 | 22% | 16% | 5% | 57% |
| The first step | 12.3 | 12.3 | 12.4 | 26% | 42% | 7% | 26% |
| Step 6 | 28.6 | 28.6 | 28.6 | 30% | 43% | 6% | 21% |
| Its commit | 29.6 | 29.6 | 29.6 | 5% | 6% | 6% | 83% |

In a traced step the median worker computes for 0.49 s and waits for 2.99. The slowest machine computes for 1.36 s, while its host takes 55% of its time.

## With the true amount of state

**The question.** With 430 MB for each worker, 0.3.0 kept 9% of its throughput on 64 machines. What do a save, a killed worker, a lost machine and a slow one cost now,
and where does that time go? One host has neither the disks nor the links: a save puts 6.9 GB on each machine's disk, and sends 3.45 GB from each.
Sixteen machines show that, since each does the work that it would do as one of 64. Only 64 show the tail of 512 workers, and their step, so those run once, at the end.

The job is `benchmarks/ballast.py`, with default flags and local disks. Each machine is virtual, with 4 cores for its 8 workers, 16 GB of memory and 24.7 GB of free disk. One more machine leads and runs etcd, and there is no standby.
`benchmarks/phases/goodput.py` makes the tables. A lost machine is cut off from all others for good, and a slow one loses two thirds of each core to `slow_down.py`.

### The limits

The traffic goes through tunnels on the machines' own cores, so a link's rate depends on what the host leaves of them. These are plain TCP streams, with all 16 machines sending at once and no steps.

| MB/s out of a machine, to | 1 receiver | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| The median machine, with half of its cores busy | 292 | 329 | 358 | 375 |
| The slowest, whose host takes 13% to 22% | 99 | 110 | 174 | 143 |

So a save's 3.45 GB need 10 s on the median link, and **20 s on the slowest**, if that has several receivers. A disk writes 2.0 GB/s and reads 4.7, so disks do not matter. A spare needs 8 to 10 s to take in its own shards.

### Before, on 16 machines

This is 4c7b25b0, with three spares. A step took 2.3 s outside saves. All 104 reports of steps were right. **In the 307 s from the first fault the run went from step 47 to step 32,** so it kept nothing, and we ended it there.

| A save, until a machine has its copies | Half, s | 90%, s | Last, s | Worst step meanwhile, s | Computing | Kernel | Disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Step 4 | 21 | 45 | 67 | 6.4 | 40% | 21% | 2% | 5% | 32% |
| Step 5, which waited for it | 81 | 98 | 131 | 6.4 | 40% | 18% | 1% | 5% | 36% |
| Step 13, for a move, with the steps stopped | 20 | 49 | 63 | | 10% | 16% | 2% | 7% | 65% |

The shares are of all cores, up to the 90%. The last machines were always the receivers of the same two senders, whose hosts took 11% to 24% of their time, and which sent 60 to 70 MB/s.

| Fault | At step | Back to | To the next step, s | Why |
|---|--:|--:|--:|---|
| A worker is killed | 47 | 5 | 5 | There was no room for two slots. The first saves were priced at 5 ms, and the next was then put off for minutes |
| A machine is lost | 35 | 5 | 32 | 5 s to notice. The spare took in 8 GB before its own 3.5 GB were whole |
| No fault | 13 | | 94 | That spare, busy with its copies, was called slow. It and another machine were moved, which used up the spares |
| A machine turns slow | 13 | | | No spare was left, so steps took 4.7 s from then on |

**Wrong guess.** We expected the saves' cost to the steps to decide. The age of the last commit decided: two faults threw away 72 steps, or 170 s.

### On the way, on 16 machines

Each row is one run of a build that was being worked on, and all their steps were right. The hosts differ from visit to visit, so only the four rows on the same machines compare, and even there the worst host changed.

| Build | The worst host takes | A step outside saves, s | First save: half, 90%, commit, s | What else happened |
|---|--:|--:|--:|---|
| Before | 11% | 2.3 | 21, 45, 67 | |
| [Paced copies](copies-give-way.md) at low priority, and stand-ins | 28% | 3.2 | 28, 62, **none in 135** | One machine sent and received only 20 to 40 MB/s |
| The same machines, with copies at normal priority | 32% | 2.7 | 32, 59, **none in 73** | The same |
| The same machines, with no pacing | 31% | 2.8 | 26, 72, **none in 84** | The same. We had wrongly blamed the pacing |
| The same machines, pacing only behind a real queue | 20% | 2.5 | 30, 56, 73 | A killed worker cost 26 s, from [the one slot](slots.md) |
| Other machines, with mended stand-ins and [priced moves](moves.md) | 6% | 1.5 | 27, 37, 37 | **It kept 3.5% over 456 s,** as below |

| Fault in that last run | At step | Back to | Seconds lost | Why |
|---|--:|--:|--:|---|
| A worker is killed | 100 | 4 | 162 | The slot was not used. We suspect that it was being filled just then, or that an audit had voided it, but no event tells |
| A machine is lost | 52 | 4 | 143 | A save's cost of about 20 s made the interval 185 s, and the kill had started that clock again. The spare got 70 MB/s from the only holder |
| A machine turns slow | 28 | | 96 in 208 s | Steps took 2.6 s. The move was priced at 78 s, and had not come when the next fault did |
| A second worker is killed | 91 | 90 | about 40 | The slot was used, and steps went on for the 72 s until its commit |

### After, on 64 machines

This is c44b6b26, with 512 workers, 220 GB of state and five spares. It is one run, with code limited to AVX2. The hosts took 1.5% of the median machine's time, and 18% of the worst one's.
**It kept 57% of its undisturbed throughput, so the aim of 75% is missed.** All 295 reports of steps were right, no save failed, and nothing aborted without a fault.
0.3.0 had kept 9% and then ended with an error, but on other machines, with other faults and `--commit-every 10`.

**How that is counted.** For 205 s after step 1 nothing was disturbed, and a step took 2.36 s in the mean, which includes one save. The next 600 s had a killed worker after 31 s, a lost machine after 181 s, and a slow one from 361 s to the end.
In them the run went from step 87 to step 232. Repeated steps count once, so that is 145 steps, where the first rate gives 254. Against the 1.89 s of a step outside saves, the share is 46%.
These are reported steps. The last commit was of step 160, and we ended the run without asking for another.

| Fault | At step | Back to | To the next step, s | Seconds lost, until the next fault | The least, s | Where the time went |
|---|--:|--:|--:|--:|--:|---|
| A worker is killed | 103 | 101 | 44 | 16 | 2 | The slot was used. Steps went on beside its save, and were reported with the commit |
| A machine is lost | 160 | 101 | 24 | 166 | 15 | 5 s to notice, 19 s until the spare's first step, and 130 s to run 59 steps again. The next save slowed the steps too |
| A machine turns slow | 166 | | 4 | 83 | | Steps took 2.8 s outside saves. It was named after 22 s, and not moved in 240 s |

The least times are estimates: one step, and 5 s to notice with 10 s on the spare's link. The 31 s before the first fault had no save, and gained 7 s.

| Until a machine has its copies | Half, s | 90%, s | Last, s | Commit, s | Steps meanwhile: median; worst, s | Computing | Kernel | Disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The limit, from the 16 machines' links | 10 | | 20 | | | | | | | |
| 0.3.0's two saves, on other machines | 20, 19 | 36, 38 | 68, 122 | | | | | | | |
| Step 4 | 31 | 42 | 46 | 45 | 4.5; 8.6 | 25% | 31% | 1% | 5% | 39% |
| Step 101, after the kill | 34 | 43 | 44 | 44 | | 28% | 29% | 2% | 4% | 36% |
| Step 160, during which the machine turned slow | 35 | 54 | 69 | 69 | 4.0; 7.5 | 26% | 27% | 1% | 7% | 39% |
| Step 202, with the slow machine | 37 | 61 | over 130 | **none** | 4.4; 8.1 | 24% | 24% | 1% | 7% | 45% |
| For comparison, 70 s of steps with no save | | | | | 1.9 | 40% | 12% | 0% | 2% | 46% |

The counters are sampled twice a second. Without the slow machine the tail is gone, at 1 to 5 s, but the median machine is later than it was.
The slow machine was the last in the save of step 202. It had sent its own shards after about 60 s, and was then still taking in copies at 50 to 60 MB/s when we ended the run, although it had 17 shards where 16 are usual.
So it may have been chosen as a stand-in. Repeated copies had also left three disks with under 0.7 GB. We did not find out whether either held up that commit.

| The step without the 430 MB, in turns on the same 64 machines | First | Second | Third |
|---|--:|--:|--:|
| 0.3.0 (1d9e7f83), median of 12 steps, s | 2.02 | 2.19 | 2.29 |
| c44b6b26 | 1.85 | 1.98 | 1.91 |
| The ratio | 0.92 | 0.90 | 0.84 |

**So the step takes 0.88 of 0.3.0's, and the aim of a half is missed.** All six runs have the same digest. The arithmetic needs 0.36 s with two workers to a core, by [an estimate](halving-the-step.md).
On 16 machines 4c7b25b0 already took 0.95 of 0.3.0's step, in one pair of runs, and no later change was aimed at this job.

| The second run of c44b6b26, with a warm cache | Half, s | 90%, s | Last, s | Computing | Kernel | Disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The leader has the program | 4.7 | 4.7 | 4.7 | 11% | 3% | 0% | 1% | 85% |
| Workers have ranks | 5.7 | 5.8 | 5.9 | 8% | 5% | 0% | 1% | 86% |
| The first step | 10.4 | 10.4 | 10.4 | 36% | 17% | 0% | 3% | 44% |
| Step 13 | 34.4 | 34.4 | 34.4 | 34% | 13% | 0% | 4% | 49% |
| Its commit | 34.9 | 34.9 | 34.9 | 9% | 11% | 0% | 4% | 75% |

### What stands in the way

Keeping 75% allows 150 s of loss, and the run lost 258.

1. **A lost machine costs the age of the last commit,** here 130 s of steps. A save takes 29 to 37 s from the steps, so saves came at least 140 s apart, and a commit is 45 s old when it arrives. Saving more often only moves the loss.
   For one such fault in 600 s, Young's interval is 190 s, at which the fault throws away 140 s on average (an estimate). There is no memory for a copy of another machine's slot.
2. **Saves are dear because copies and steps share four cores.** Steps take 2.1 to 2.4 times as long beside a save, where the aim was 1.2. The kernel's share rises from 12% to about 30%, and plain TCP through these tunnels takes half of the cores at 350 MB/s.
   [Lower priorities only stretched the slowdown](copies-give-way.md). We had no machines whose network costs no cores.
3. **A move needs a whole save and a restore, with the steps stopped,** which would be about 65 to 90 s here, and more with the slow machine's part in the save. So [it waits until the machine has cost as much](moves.md).
   No run on separate machines reached a move with the new price, so that pause is not measured. Handing the slow machine's slot straight to a spare would need only that machine's link. It is not built.
4. **The step waits for its busiest machine,** which was idle for only 17% of the time in the large run, while the average one was idle for 46%. [No schedule halves that](halving-the-step.md).

All the runs of this section took 171 core-hours.

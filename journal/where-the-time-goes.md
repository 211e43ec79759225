# Where the main job's time goes

**The question.** One host cannot give 512 workers a core each, or a network between them. So where does the main job's time go on
64 machines, from the command to its last commit, beside the least that they could need? And which machines are last, and why?

**The answer: a step takes 2.0 s where the cores need 0.20, and workers wait for each other for three quarters of it.** The machines are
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

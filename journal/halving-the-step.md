# Why the step at 512 workers was not halved

**The problem.** The aim was half of 0.3.0's step for the main job. [The account](where-the-time-goes.md) said that workers wait for three quarters of a step, so we set out to change how they coordinate.

**The aim is missed, and no schedule could reach it on our machines, which have two workers to a core.** The median worker does wait, but it waits for a machine that hardly ever does.

## What stands in the way

These runs had 16 virtual machines of four cores, with eight workers each. "16 stages" is the main job with a quarter of its batch, and 0.3.0 took 2.06 s for it.
"4 stages" has 12 layers and 16 microbatches, so that each worker has the arithmetic and the weights' traffic that it has among 512. Idle shares are the kernels' counters over four steps.

| | Step, s | The busiest machine is idle for | The least busy one | The busiest one's own work, s |
|---|--:|--:|--:|--:|
| 16 stages, traced | 1.96 | 23% | 53% | 1.5 |
| 4 stages, traced | 1.76 | 8% | 37% | 1.6 |
| 4 stages, on other machines | 1.83 | 10% | 46% | 1.6 |

So a schedule with no bubble and no wait would gain 8% to 23%. Even the least busy machine works for about 1.0 s, which is the whole aim. The others need up to 1.6 times the processor time for the same work, and their hosts take up to 16% besides.

By `perf`, the matmuls' tiles have 53% of a fast machine's busy time, and on one of our own cores they run at the rate of a large matmul. The model's 18 GFLOP a worker take 0.36 s at the 100 GFLOP/s of such a core, when two workers share it.
Recomputation is 15% to 25% of the tiles' flops. The rest of the time goes to packing, XLA's loops, attention, TCP and the machines' tunnels, none of which has more than about a tenth.
What would help is more cores, or taking work from the slowest machine within a step, which would change the order of the sums.

## What was kept

The one change is for a job with a large state. Here that is 430 MB of integers for each worker, which each step updates and sums. The main job itself gains nothing.

**A new leaf is stored before the step reads it** (`store_results_that_are_read`). XLA computed the update a second time inside the sum, from the old leaf. The update overwrites that leaf, so XLA first copied all of it: five passes over the state, where three do.

| | Before | After |
|---|--:|--:|
| A worker's processor time in a step, by `perf` on one host, ms | 547 | 450 |
| `peak_bytes` at 512 workers, MB | 1,090 | 952 |
| The step of 8 workers on a Zen 3, in three rounds of turns, s | 3.25, 0.99, 0.98 | 3.10, 0.83, 0.79 |
| The step on 16 machines in 16 stages, in one pair of runs, s | 2.54 | 2.27 |
| The same on other machines, with all 48 layers in 4 stages, in two pairs, s | 1.89, 1.95 | 1.32, 1.50 |

The third and fourth rows also have the kernels' changes below, which gain 0 to 2% by themselves. The digests were equal, but other fusions may round otherwise, so this is revision 2 of the numerics.
Ten examples have the same `peak_bytes` as before, and ten took 0.98 to 1.025 times as long. Adam on three large matrices went from 89 to 84 ms. With bfloat16 it went from 111 to 89 ms, but from 217 to 248 MB, so narrow leaves are left alone.

**The state's arithmetic adds to the bubbles, and does not fill them.** It comes after the last microbatch has left the first stage, and takes a worker about 85 ms.
No one place in the program is a bubble for every stage: the first waits only between the passes, and the last only before and after them. Each stage could run the update at its own place, in loops of no trips or one.
We did not build that. The gain is at most the 0.17 s that the update takes a shared core, and at most the busiest machine's idle time.

## What lost

**Staggering the gradients' sums beside that state** ([the patch](staggering-beside-a-large-state.patch)). Its plans have none of [the staggering](pipeline-schedules.md) after the backward pass.
The state's sum counts as a transfer to start early, so its update would come first, while the gradients wait. That raises the estimated peak by 1.4%, where 1% is allowed, and so the old order stays.
We took that for a fault, and mended it. But on 16 machines in 4 stages the step then took **2.01 and 1.65 s, in turns with 1.32 and 1.50**. The runs drifted by a third, and none was traced.
We suspect the background thread, which has small rings and sleeps at each refill, and here had 45 MB to sum. If so, the main job's own staggering may cost time where workers share cores. That has not been timed.

**Ways of sharing a core** ([the patch](sharing-a-core.patch)). Two workers that take turns on a core both finish a slot late. If one went first, its chain would fill the pipeline twice as fast, which we estimated at 15% to 20%.
The settings took turns step by step, about ten steps each. These are median seconds, and single steps differ by 0.25 to 1 s.

| | 16 stages | 4 stages |
|---|--:|--:|
| As it is | 1.94 | 2.13 |
| Time slices of 20 ms; of 100 ms | 1.87; 1.91 | 2.19; 2.03 |
| Half of the workers at niceness 19; in `SCHED_IDLE` | 1.97; 1.98 | 2.17; 2.08 |
| `SCHED_BATCH`; with slices of 20 ms | 1.89; 1.90 | 2.04; 2.21 |

None stands out from the noise. That sent us to the counters above.

**Matmuls of 64 rows** ([the patch](matmul-tuning/small-microbatches.patch)). Packing and setting up tiles took 68 of a worker's 394 ms, mostly in waits for memory. All four changes keep the bits.

| Each change by itself | Speed-up on one core of a busy host |
|---|---|
| Prefetch the totals that a weight's gradient is added to | 1.05 to 1.11 for those matmuls, and none with AVX2 |
| The first tile of a panel packs it, between its multiplies | 1.01 to 1.06 for the forward ones, and 1.03 to 1.20 with AVX2 |
| Prefetch the first panel of the matmul that followed last time | 1.06 for a whole worker, in one pair of runs |
| List the lines to prefetch with the long loop inside | 1.00 to 1.03 |
| Pack each part of a panel one tile later | 1.00; it is not in the patch |

Together they made the step 0.978, 1.014 and 0.975 times as long on a Zen 3. The first three gained **nothing on 16 machines**: 1.88, 1.82 and 1.94 s, in turns with 1.90, 1.83 and 1.86.
Our guess is that a core's other hardware thread already uses the time of each wait. So the patch is not applied.

## Not built

The gains are estimates.

| | Why |
|---|---|
| One schedule for both passes, or the gathers and sums beside the ticks | They can only fill the busiest machine's idle time. With 4 stages the first slot begins after 0.14 s, and the step ends 0.11 s after the last |
| Keep both hidden activations, in place of the queries, keys and values | It saves 8% of the flops. XLA built it at 69.5 MB, and the cap is 67.1. It would fit without the split slots, which gain more |
| Read strided pieces straight from a peer's memory | The main job's sum of gradients refills each ring 28 times. The background thread has about 4% of the busiest machine's time, and `process_vm_readv` is slow for runs of 128 to 448 bytes. After the staggering's loss above, this is the first thing to try |

**Wrong guesses.** We took the median worker's waits for the step's, and so first looked for the gain in rings, barriers and bubbles. The busiest machine's idle time is the figure to read first.
With a core for each worker that machine is idle for longer, so coordination matters more there. We had no such machines for these runs.

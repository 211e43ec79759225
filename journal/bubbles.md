# Pipelines with small bubbles

**The problem.** Decoder "deep" with a batch of 64 took 2.20 s on 8 machines of 8 cores, capped at 100 MB/s, at 66007733. That was 1.19 times as long as at 43807c4,
and 3.5 times the 0.62 s that its 62.5 MB out of each machine need. Its 8 stages and 8 microbatches left each stage idle for 47% of the pipeline.

## What had made it slower

The plan had. Planning at both commits with no cap gives the very figures that the timed runs reported: 1.27 s and 92.2 MB, then 1.37 s and 84.8 MB. Their traffic between
machines is equal. But at 66007733 all 8 workers of a machine sum a weight's gradient, 803 kB each, in every layer of every microbatch. At 43807c4 groups of 2 and 4 exchanged 360 kB.
[Collectives among all 8 inside the layers](stages.md#the-second-version-an-open-chain) were already known to cost more than predicted, which would explain the rest. That part is an inference:
we did not run each plan on the other's runtime.

Both plans are local optima. The solver's seeds let the state's annotations spread into the pipeline, so each began by gathering every weight for every microbatch, and local
search removed most of that, but not the same part each time. The seeds now gather weights once, and the plans below have no collective in their layers.

Under the job's own cap of 64 MiB there was a second cause. A worker's copy of its stage's weights and their gradients take 46 MB, and the plan of 43807c4 only just fitted.
At 66007733 two builds missed the cap, and the third had 625 collectives for 344, and a prediction of 1.70 s for 1.48.

## Where the time was

By the timeline, 0.41 s of 1.39 went to moving the weights to their stages and the gradients back, and most of the rest to the two pipelines. More microbatches cannot shorten those, because
a worker has one sequence of each already. Half of the time is thus one sequence's way through all 48 layers, forward and back, on one core at a time. So work has to leave that path.

| Change | Its own gain, for 8 machines of 8 |
|---|---|
| The state stays on its stages | 62.5 to about 23 MB out of a machine, and a predicted 0.4 s |
| A hop is a send and a later receive, and idle slots send nothing | About 23 to 15.1 MB |
| Two stages in each machine | Half the weights in each worker, so a plan with no collective in its layers fits the cap. Those had cost a predicted 0.14 s |
| Idle slots save no activations | 16 rows for 31: 3 MB here, and more where activations are kept. Filling the stack costs a predicted 1.7% in a pipeline of 2 stages |
| Weight gradients go after the send | A predicted 0.89 to 0.80 s, for 3.6 MB |
| Recomputation goes before the receive | A predicted 0.80 to 0.76 s, for 2.6 MB more. A build that just misses the cap is tried again without it |
| The matmul kernel adds to the gradients' totals in place | 5%, measured below. The timeline does not count it |

## Measurements

At first only six cores of a busy host were to be had. The targets were [timed at their own sizes](#on-64-machines) later. The plans for those are:

| Gigabit links for 64 machines, and 100 MB/s for 8 | Predicted step at 66007733, s | Now | MB out of a machine |
|---|--:|--:|---|
| 8 machines, no cap | 1.37 | 0.70 | 62.5, now 15.1 |
| 8 machines, 64 MiB | 1.70 | 0.80 | 64.3, now 15.1 |
| 64 machines, no cap | 1.28 | 0.96 | 62.9, now 41.7 |
| 64 machines, 64 MiB | 1.22 | 1.00 | 62.9, now 41.7 |

On 64 machines a stage has four, which must still exchange its weights and gradients. That is 0.16 s, and the first stage can hide none of it.

**The whole job, eight times slower.** `benchmarks/one_host.py` ran half of it, 24 layers and 32 sequences, on 4 machines of 8 workers. Each machine had one core for eight, and 12.5 MB/s for 100,
and the plans were those for the real machines. The builds alternated, and their losses agree to 1e-7 after six steps. Each figure is one run's median step.

| | 66007733, s | Now | Times as fast | Predicted |
|---|---|---|--:|--:|
| No cap | 4.77, 4.75, 4.84 | 1.60, 1.70, 1.67 | **2.9**; worst 2.8 | 2.1 |
| 64 MiB, before 47af3254 | 5.04 | 1.70 | 3.0 | 2.1 |

Expect less on real machines. Here a worker has a whole core's cache and memory bandwidth, and two stages that share a core fill each other's bubbles, so links count for more.
The gain also includes what the kernels have gained since 66007733.

**The whole job at its real size.** `benchmarks/one_host.py` then ran all 48 layers and 64 sequences on 8 machines of 8 workers, at 100 MB/s and with no cap on memory. The machines were network namespaces
of one quiet 32-core Zen 3, so two workers shared each core. 66007733 and 52a2119f alternated, and their first three steps' metrics agreed to 1e-3. Each figure is the median of a run's ten steps.

| 66007733, s | 52a2119f, s | Times as fast | Target |
|---|---|---|---|
| 3.09, 3.00, 3.16 | 1.77, 1.73, 1.81 | 1.75, 1.74, 1.74 | 2: **missed** |

The slowest single steps took 3.32 and 2.04 s, and the plans need 155 and 104 MB a worker. The job has not been timed with a core for each worker.

**The schedules.** These ran the gradient of 18 layers and 6 sequences on 6 workers, through shared memory and with no lending of cores. All took turns, 25 times. Each call also makes its weights.

| 6 stages and 6 microbatches, unless stated | Median, ms | Best; worst | Predicted |
|---|--:|--:|--:|
| As before | 195 | 175; 209 | 321 |
| Sums in place | 185 | 164; 218 | 321 |
| And split hops | 181 | 162; 204 | 320 |
| Those, and recomputation early | 180 | 162; 191 | 312 |
| Those, and weight gradients late | 171 | 152; 187 | 285 |
| **All four** | **169** | 152; 184 | 276 |
| Interleaved in 3 laps, with sums in place | 174 | 154; 184 | 250 |
| All four, with 3 microbatches | 186 | 168; 211 | 290 |
| All four, in 3 stages with 3 microbatches | 164 | 148; 181 | 264 |
| All four, in 3 stages, so that two workers split each layer | 162 | 143; 181 | 324 |

The target was not calibrated for these cores. Relative to the row in bold, seven of the other nine predictions are within 9%. Interleaving is 14% slower than predicted. Split layers are 18% faster,
since their collectives are charged for the interruptions of a real network. More stages gain more from the filled bubbles than these six do.

## What lost, and what went wrong

| | Why |
|---|---|
| Interleaved stages | They tie where links are free, as above. But no sharding gives a stage several runs of layers, so the weights would travel again, and each lap adds its hops. The formula still picks them for GPUs on fast links |
| All weight gradients after the last microbatch, as one matmul | Not built. Their operands would take 58 MB of a worker's 67 |
| The hop as a background transfer or a stream | Not built. The first cannot stay in flight from one trip of a loop to the next, and the second holds two rows for every tick |
| Several stages in a machine whenever the formula is close | "Small" on 4 machines then took 8 stages, and a predicted 1.30 s for 1.20. They must now win outright |

- **Cutting the slots first gained nothing** (dd0b5f5c): 175 ms without, and 186 with late weight gradients. No data orders a loop and a send, and XLA had run the weight gradients first.
  Fences now order them (47af3254), and a test follows the dependences.
- Before that, idle workers had lent their cores to busy ones, which hides a bubble on one host and not on several.
- **Resident state first saved nothing either.** Transposing the summed gradients was left in a scan over all 48 layers, which cannot be split by layer. Each stage now runs that scan over its own.
- A skipped receive leaves its result unwritten. An idle stage keeps its old array instead, or a repeated step could differ.

Of 95 fuzzed models forced into stages on real workers, 17 allowed no pipeline, and the other 78 matched one device. Slots were cut in 63.

## Accelerators

There all stages keep in step, so only the resident state and the saved rows apply. On InfiniBand, FSDP hides its traffic behind the arithmetic, and stages lost 20% or more on all eight large jobs that we tried.
They win where the links are full. The search had missed such cases: the solver counts hidden traffic as cheap even if no arithmetic is left to hide it. Now the timeline decides whether to try stages,
they are searched apart from those sums, and the best of them is always a finalist.

| H100s with 3 GB/s each between machines. All are estimates; XLA certified the memory | Step, s | Floor, s | Peak, GB | Out of a machine, GB |
|---|--:|--:|--:|--:|
| `dense-70b-wide`, `--stages 1`, which the search used to choose | 23.5 | 7.5 | 71.3 | 524 |
| The same by default: 16 stages | 16.6 | 10.0 | 70.4 | 81 |
| `dropless-30b`, `--stages 1` | 7.06 | | 68.9 | 163 |
| The same by default: 8 stages | 3.63 | | 45.0 | 13 |

At 1.5 GB/s the 72B rightly stays without stages, at 36.4 s against 36.9. The floor is an independent roofline over the compiled kernels, with communication free. It cannot read the mixture's module. Planning these with stages took 3.2 and 1.8 times as long as without.

## What an independent review found

- **A wrong answer.** When two forward passes ran one stack of layers that normalise their weights, the loss was 28% off with the native engine. `decide_once` gave
  the second pass the weights that the first had computed in its first tick, which every stage but the first skips. Such a step had been refused until `on_stages` gave
  the two copies loops of one length. A loop that is read in this way is no longer skipped, and so its hops are not split. Reading each stage's first busy tick would keep both,
  but `decide_once` would have to know the schedule.
- **A false refusal.** A stack that stays on its stages is padded to a multiple of them. With 8 stages and Adam, 9, 12 and 15 layers all needed 647 MB, where the release had needed
  456, 532 and 607 MB. The predicted step went from 2.5 s to 3.3, 3.3 and 1.9 s. So the state now stays only if padding adds at most a tenth. Within that limit, a plan may still need
  a few percent more memory than before; the search does not try both layouts.

## On 64 machines

**The question.** One host cannot give 512 workers a core each, and there the workers of an idle stage leave their cores to the others, which hides the bubbles.
So is "deep" on 64 machines 1.3 times as fast as at 66007733, with its slowest 1% of steps within 1.25 of the median? And is it twice as fast on 8 machines at 100 MB/s?

## Caps and schedules that the release did better

We rebuilt the review's case as a stack of MLPs with Adam, in 8 stages on 8 devices with the default links. Steps are predictions.

| | 66007733 | 147b22a5 | Now |
|---|--:|--:|--:|
| 15 layers: the smallest cap, MB | 575 | 598 | 550 |
| The step under 575 MB, s | 2.88 | refused | 2.88 |
| 16 layers: the step with no cap, s | 2.25 | 2.52 | 2.29 |
| The step under 604 MB, s | 2.49 | 2.76 | 2.26 |

- **The search now tries both layouts** (c16a35a5), if the resident state is padded and the budget binds. That costs a second search, in such cases only.
- **The 16 layers had lost their second lap.** Today's timeline still prices the release's plan at 2.25 s, so the choice had changed, and not the model. The formula counted on split slots, which exist only on slow links.
  It also credited one lap twice: with its resident state, and with the 10% that we allow for sending less. On fast links it now does neither (4ab7bfd9).
- **What lost:** an allowance of 2% on fast links (fa5b6ce4). One golden plan gained a predicted 6% with four laps, but the 18B in 8 stages sent 23.7 GB, over its limit of 23. Laps also run slower than predicted, as measured above.
- **What it costs:** that golden plan went from 3.194 to 3.219 s. The release's took 3.22.

We had 64 virtual machines with 8 cores of a Zen 5 each, for about 265 core-hours. The builds alternated, with no memory cap. The new one has the compiler of 147b22a5.
Their losses agreed, and the runs of each ended with one digest. [The results](../benchmarks/results/machines.json) have every step.

| | Median step of each run at 66007733, s | Now | Times as fast | Target |
|---|---|---|--:|--:|
| 8 machines at 100 MB/s, 14 steps a run | 1.69, 1.65, 1.62 | 0.94, 0.80, 0.83 | 1.99; the worst pair 1.80 | 2 |
| 64 machines on their own links, 9 steps a run | 5.27, 5.70, 3.87 | 3.07, 3.75, 2.97 | 1.72; the worst pair 1.30 | 1.3 |

**The second row says little about good machines.** The hosts were overloaded. By the kernels' counts they took away 5% to 53% of the processor time that a machine asked for, and a fifth on the median one.
In the `slow` events the median machine computed for 0.6 to 0.8 s a step, and the worst, which kept changing, for 2 to 5.6 s. An older commit had taken 0.95 s on quiet hosts.
Part of the gain is probably that the new plan has no collective inside its layers, so that a stolen core holds up fewer workers. The predictions give 1.33.

**The slowest 1% missed its target of 1.25.** On 64 machines the runs were too short for a percentile, and their worst steps took 1.5 to 2.8 times the median. On 8 machines, 201 steps with a commit every 50
had a median of 0.76 s, and the three slowest took 2.86, 2.53 and 1.84 times that. Six of the ten slowest came between steps 64 and 83, around a report that a host took 0.47 s a step from one machine.
Nor could quiet machines meet the target by default any longer: the [audit](repeats.md) runs one step in a hundred twice.

**What stops the 8 machines.** In that run the busiest worker computed for 0.31 to 0.41 s of the 0.76, and the 15.1 MB out of a machine need 0.15 s. The prediction is 0.70 s.
The rest is the bubbles, above all those of the forward pass, which nothing fills.

**What went wrong.** We began with the release's `meshcut calibrate`, and stopped it after 12 minutes. Its probe of 8,000 small collectives inside each machine took about 190 s a turn, presumably because each waits for any core that is taken away.
Nothing bounds that time, in this version either. The plans were made for links that an earlier calibration had measured. A first run of 101 steps at 66007733 had a median of 6.3 s, and we stopped that too, after 80.

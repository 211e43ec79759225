# Which schedule for a pipeline

**The problem.** On 64 machines the main job's step takes 2.0 s, and its workers wait for three quarters of it ([the account](where-the-time-goes.md)).
That entry blamed three things: the schedule, transfers that nothing overlaps, and ticks in lockstep. Which of them gives most?

## What the traces say

We replayed the two traced runs' own slot times under other schedules (`benchmarks/phases/schedules.py`). Each worker keeps the times that it
measured, so slow machines stay slow. The figures are **estimates** of the two pipelines alone, in seconds, for steps 2, 3 and 4.

| Schedule | First machines | Second machines | First, if every slot took the median |
|---|---|---|--:|
| Measured, from the last gather to the last slot | 2.06, 1.86, 1.88 | 1.75, 1.78, 2.87 | |
| The same schedule, replayed | 1.66, 1.61, 1.57 | 1.25, 1.19, 2.05 | 0.75 |
| The loss waits only for its own chain of 16 workers | 1.56, 1.60, 1.53 | 1.19, 1.17, 1.98 | 0.75 |
| And a send blocks once two are unread | 1.56, 1.61, 1.53 | 1.22, 1.19, 1.96 | |
| And nothing is recomputed | 1.39, 1.46, 1.37 | 1.11, 1.04, 1.64 | 0.68 |
| Three laps | 1.43, 1.43, 1.28 | 1.28, 1.19, 2.16 | 0.66 |
| 1F1B, with the loss in the last stage | 1.37, 1.38, 1.35 | 1.05, 1.04, 1.86 | 0.88 |
| 1F1B in three laps | 1.43, 1.43, 1.33 | 1.35, 1.19, 1.99 | 0.78 |

The replay leaves out the wait for the slowest stage's weights and for the microbatches' streams, which is the 0.3 to 0.8 s between the first two rows.
It also leaves out what laps would cost: three times the hops, and weights that no longer stay on their stages.

| Change | Estimated gain for the main job | Why no more |
|---|--:|---|
| Gather the weights beside the embedding's two collectives | 0.10 to 0.15 s | The three ran in turn, and ended after 35, 161 and 245 ms on the median worker. The last worker took 411 |
| Sum each stage's gradients when it ends, and merge the small sums | 0.08 to 0.12 s | All 16 stages began to send only when the first stage had ended, since one bucket held their sums and its all-to-all |
| Sum the loss after the backward pass | 0.01 to 0.10 s | A machine that is slow going forward is still slow going back |
| Sends that never block | under 0.03 s | A stage already waits only for its neighbour. The slow one is the bottleneck however far the others run ahead |
| 1F1B | 0.12 to 0.22 s, and **a loss of 0.13 s on quiet machines** | The last stage would have 37% more work, and every worker 4 MB more for the loss's weights and their gradient |
| Keeping all activations | 0.1 to 0.3 s | They need 22 MB more. **1F1B frees none:** with 16 microbatches in 16 stages, the first stage holds all 16 under any schedule |

**Wrong guesses.** The loss's 0.22 s was no cost of its own, but the fast chains' wait for the slow ones, which they would otherwise spend at the end. The ticks were not in
lockstep. And half of the pipelines' time is slow machines: in one step the worst took 2.5 times as long as the median for the same slots, on all eight of its cores.

So the first three went first, as `spmd/overlap/staggering.py`.

## On 64 machines

The hosts were far busier than before, and took up to half of the worst machine's time. The runs alternated, with 12 steps each, and the first two rows ended with equal digests.

| | Median step of each run, s |
|---|---|
| Before | 4.79, 5.07 |
| **Staggered** | 4.06, 3.22; a traced run took 3.94 |
| Staggered, with 32 microbatches, so that two workers split each layer | 6.97, 7.02 |
| On other machines: staggered; the same with 8 microbatches | 3.48, 2.44, 3.13; 3.62, 3.38 |

Two pairs of runs on such hosts show the direction, and not the size: the staggered runs alone differ by a quarter. A smaller bubble lost, because its 1,015 collectives each wait for a core that may be away.

We followed the critical path of four traced steps of 3.4 to 4.3 s, from each wait to the worker that ended it.

| On the critical path | Seconds |
|---|--:|
| Arithmetic, nearly all on one machine that was three to four times as slow as the median | 1.8 to 2.2 |
| From the step's start to the first slot | 0.3 to 1.2 |
| From the last slot to the step's end, mostly one stage's sum of gradients | 0.3 to 0.9 |
| Hops and queues | 0.2 to 0.7 |

**What stands in the way** is the slowest machine's own work. No schedule shortens that, and moving work away from it would change the order of the sums. Only a spare, or less work for all, can help.

**On one quiet host it is slower.** With 16 machines of 2 workers played on 32 cores, 24 layers, and 8 stages of 8 microbatches, three alternating runs gave these median steps.

| Links | Before, s | Staggered, s |
|---|---|---|
| 300 MB/s | 0.593, 0.575, 0.567 | 0.596, 0.625, 0.600 |
| 100 MB/s | 0.675, 0.665, 0.669 | 0.683, 0.704, 0.689 |

There nobody is late, so there is no wait to save, and the cost is 3% to 4%. We suspect the background thread, which sleeps between the refills of a ring, and gets smaller rings: 27 refills for the main job's gradients.
[A patch](staggering-in-two-steps.patch) moves the part inside each machine to the foreground, as whole blocks. It passes the tests. On 64 machines its median steps were 2.82, 2.28 and 3.54 s, in turns with 2.56, 2.88 and 2.45 without it. That shows no gain, so it is not applied.

**A cost that we missed at first.** The new connections raised the bound on message buffers by 59 kB, and the job lost its slots by 15 kB. The bound had counted a peer once for each group that it is in. Counting it once freed 1 MB.

## 1F1B, by waves

1F1B still matters where a step has many more microbatches than stages, since it bounds their activations. We built it as a loop over groups of microbatches (`passes/stages/waves.py`).

| Design | Verdict |
|---|---|
| A forward and a backward slot in each tick, and the loss in the last stage | Not built. All devices run one program, so on GPUs all would wait for the last stage's loss, and hold its weights. It needs three copies of the loops, for warm-up, steady state and drain |
| `Microbatch` around today's pipeline | Not built. The pipeline drains in each trip, so the idle part is one over the laps, and the weights travel in each trip |
| **Waves: a group forward, its loss on the whole mesh, the group backward, and no drain in between** | The idle part is that of 1F1B. With S stages and V laps a stage holds SV + 2(S - 1) slots, where interleaved 1F1B holds SV + S - 1. There is one copy of each loop, and the loss is balanced |

The first wave's forward pass and the last one's backward pass have S - 1 more ticks than the others. Peeling those would have made two copies of each router's decision. So the scan over ticks has the
longer length, with a table of the ticks that are due. The others change nothing, so any evaluator may run them, and both engines leave them out.

Whether a step allows waves is not analysed. The pass writes the loop, and gives up if that depends on its own results. One wave is the old schedule, so nothing could be deleted, and stored plans keep their hashes.

## Accelerators

The study had put interleaved 1F1B 11% to 15% ahead for dense models on H100s, and over 40% for mixtures. **By the planner's timeline it loses on every job that we tried.** These are estimates
at unchanged rates, with the pipelines forced, and none was built by XLA. A layout is stages x laps x microbatches.

| H100s on InfiniBand; seconds a step | No stages | One wave | Waves | Their layout |
|---|--:|--:|--:|---|
| 70B on 512, batch 512 | 9.64 | 11.83 | 10.91; 10.61 | 8 x 5 x 32; 4 x 10 x 16 |
| The same, batch 2,048 | 38.3 | | 42.6 | 8 x 5 x 64 |
| 123B on 1,024 of 32 GB | 16.7 | | 22.3 | 8 x 11 x 64 |
| 47B mixture on 256 of 32 GB | 2.42 | | 3.74 | 4 x 8 x 16 |
| 235B mixture on 1,024 | 12.4 | 15.3 | 14.8; 14.2 | 8 x 6 x 32; 8 x 12 x 16 |
| A mixture of DeepSeek's size on 1,024 | 20.9 | | 26.2; 27.7 | 16 x 4 x 64; 32 x 2 x 128 |

Waves gain 4% to 8% over one wave, by keeping activations. The paper had left three things out.

- **Collectives inside a layer hide behind nothing.** It counted 30% of them. For the 70B they take 0.9 to 1.1 s, and for the 235B 2.2 to 2.5 s. FSDP's can be fetched a layer ahead.
- **Each microbatch reads the weights, and reads and writes their float32 gradients.** A DeepSeek-sized expert gets 1,024 rows of a microbatch, so that takes about as long as its matmuls.
- **All traffic between machines is exposed:** hops, queues and a stage's own gathers. That is 0.6 s for the 70B and 1.5 s for the 235B.

Running a forward slot's collectives beside a backward slot's matmuls would mend the first and part of the third. Even then the 70B would gain at most 4%.

**One wave had been priced too low.** The timeline hid an open chain's hops and streamed its queues on GPUs too, which do neither. It now hides nothing there, and the formula likewise.
This is the 8B at 4,096 tokens on 64 H100s, with 3 GB/s each between machines, in 8 stages and 64 microbatches. XLA certified the memory.

| | The old timeline, s | XLA's schedule, replayed, s | Peak, GB |
|---|--:|--:|--:|
| One wave | 6.50 | 9.44 | 72.1 |
| Eight waves | 9.14 | 9.12 | 51.0 |

On such links stages still win: the 30B mixture is predicted at 4.9 s in waves, and at 7.4 s with no stages. Of the 4.2 s that the 8B waits for, 2.6 go to the four queues, each of which moves the whole batch through
one stage's links. A wave's entry and its exit use different links, so sending them together would halve that. It is not built.

## CPUs

Waves keep the stages in step, so their hops are not split, their slots not cut, and their queues not streamed. The main job on 128 workers has 64 microbatches for 16 stages. In waves its costs summed to 4.7 s against
2.7 s, and it still held 46 of the 64. So on CPUs the search tries waves only if memory binds and they would at least halve the activations. We have not timed waves on CPUs.

**Checks.** `meshcut check` forces waves where a step allows them. With free links it passed for the decoder, and for Transformers' Llama with tied embeddings and padded labels.
Of 124 fuzzed cases that were forced into stages, 42 ran in waves and 33 in one, and all of those matched one device. The others allowed no stages or were refused for their caps, and one had more kernels than jaxlib loads.
Reading the code found one fault that no test had: the search for a first NaN adds a stack to every scan, which was then taken for the table of due ticks.

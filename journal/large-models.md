# An expert's plan for large models

Every step time here is predicted. Nothing ran on a GPU. Planning times are single runs on five cores that other plans and tests
shared, so they are too long and only roughly comparable.

## The problem

For a plain 72B decoder on 512 H100s, the search took 64 microbatches and predicted 67.7 s. With `--microbatches 1` it found 30.2 s.
It had solved two variants, and neither recomputed anything.

**A wrong guess: that optimistic estimates were the cause.** We solved a grid of variants by hand. The solver's sum for recomputation
was 48.3 s, where the timeline said 27.5. So the search had pruned it correctly, by the wrong model of time. The solver charged for
reading and writing arrays that the timeline takes to be fused: a quarter for every fused array, as on CPUs, and in full for each
value with a reshard point or a `materialize`. Recomputing a softmax is nearly all of that kind.

| 72B, with unfused attention | sum | timeline | plan |
|---|--:|--:|---|
| 16419c2a | 66.5 | 67.7 | 64 microbatches |
| fused arrays are free on accelerators (5150cd22) | 43.8 | 28.8 | 2 microbatches, recomputed |
| openings, and `materialize` is fused too (ceb6ccdd) | 35.5 | 29.0 | the same, in 11 core-seconds of search for 24 |
| reshard points are seen through (4488244a) | 28.7 | 29.0 | the same |
| with [fused attention](fused-attention.md) and the rest of this entry | 19.2 | 19.0 | recomputed, one result kept |

The timeline did not change, so no prediction fell by these. It is too hopeful about `materialize`, which does store its array, and
about the stacks that a scan writes. We left the CPU's costs alone.

## Each change

| Change | Its own gain |
|---|---|
| Openings: each level of recomputation with the fewest microbatches that fit, solved side by side | None for the 72B once the costs were right. They give the traffic at two or three counts, from which the others are interpolated. Before, another microbatch was taken to send nothing |
| Attention is kept as one item with its q, k and v, and the room is filled in four orders (506a0fc2) | The 18B on H100s kept nothing, in 10 of 32 GB: 2.79 to 2.49 s. The 72B: 19.33 to 19.04 |
| The room is filled again if a kept result brings others (6a7e4cb8) | Keeping q also keeps its input, 43 GB for an expected 21. Not timed by itself |
| Recomputation is tried on accelerators for a step that fits | None shown. `moe` without checkpoints would gain 1% by the model, although an independent roofline says far more |
| A plan whose timeline exceeds its sum is solved again with almost nothing hidden (ddc026ce) | `moe` on H100s: 0.54 to 0.36 s. `dropless-235b`: 64 to 53 s, together with the kept activations |
| An opening for selective recomputation (4ddf66d2), with 8 variants for 6, and no charge for moves that are needed | The search looked one doubling ahead. `lora-70b`: 13.50 to 12.94 s. `dense-8b`: 4.58 to 4.50 |
| Stages on accelerators, if the best plan communicates for over 30% of its time | The 72B with 1,024 tokens a device: 1.85 to 1.77 s. `moe`: 0.36 to 0.31. Forced, they lost 17% or more on all 13 large jobs that we tried |
| After a build of microbatches misses the cap, the plans without them are searched again | None shown. For `dense-8b` the best of those was within 2%, and was not built |

**What failed.** The decoder "small" on 8x4 with slow links went from 1.218 to 1.280 s, which is over the 3% that we allow. Both plans are the same
pipeline with sums 0.2% apart, and differ in what overlaps around the embeddings. Fresh starts gave 1.275 to 1.282 s. Second opinions with
discounts for pipelines (72394b16) changed nothing, and were reverted. We did not find whether the search or fusing caused it. Eight other jobs on CPUs
were as fast or up to 18% faster, and a ninth is refused as before. Their planning took from the same to 1.9 times the core-seconds.

## Regret

Certified by XLA, the 72B takes 19.04 s by default. It takes 19.04, 19.09 and 19.83 s with 1, 2 and 4 microbatches, 24.11 s in 4 stages, and 19.04 s under 70 GB.

The held-out jobs were first planned after the tuning. Before XLA, for all eight that drop tokens or have no experts, the default equals the best of 1, 2, 4, 8
and 16 microbatches and 4 stages. Of the tuned jobs that we compared, the worst is `dense-8b`, at 1.034. **Only the 72B's rivals were certified.**

## The twenty jobs

`benchmarks/large/table.py`, three at a time, begun at af601819. The floor is the model's arithmetic at 750 TFLOP/s. The target `h100` sustains 600, so no plan
can get below 1.25.

| job | devices x GB | step, s | floor, s | ratio | peak, GB | first figures, s | certified, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| dense-8b | 64 x 32 | 4.64 | 2.25 | 2.06 | 27.5 | 15 | 275 |
| dense-14b (held out) | 16 x 80 | 7.10 | 3.89 | 1.83 | 77.0 | 13 | 181 |
| dense-27b (held out) | 256 x 32 | 7.35 | 3.77 | 1.95 | 30.6 | 13 | 43 |
| dense-72b | 512 x 80 | 19.05 | 9.99 | 1.91 | 67.8 | 18 | 79 |
| dense-70b (held out) | 512 x 80 | 36.84 | 19.63 | 1.88 | 70.7 | 27 | 148 |
| dense-70b-wide | 4,096 x 80 | 9.22 | 4.91 | 1.88 | 74.7 | 21 | 57 |
| dense-123b (held out) | 1,024 x 32 | 16.44 | 8.30 | 1.98 | 31.7 | 21 | 51 |
| long-8b | 256 x 80 | 6.65 | 3.24 | 2.05 | 65.6 | 6 | 33 |
| long-32b | 512 x 32 | 7.09 | 3.22 | 2.20 | 27.2 | 17 | 59 |
| long-70b (held out) | 1,024 x 80 | 14.84 | 7.37 | 2.01 | 65.3 | 12 | 43 |
| dropping-47b | 256 x 32 | 5.17 | 1.74 | 2.97 | 31.7 | 28 | 54 |
| dropping-30b (held out) | 128 x 80 | 3.41 | 0.50 | 6.75 | 77.4 | 15 | 102 |
| dropping-141b | 2,048 x 80 | 7.34 | 2.65 | 2.78 | 61.3 | 23 | 85 |
| dropless-30b | 64 x 80 | too slow | 0.50 |  |  | 17 | 331 |
| dropless-47b (held out) | 256 x 32 | too slow | 0.87 |  |  | 22 | 330 |
| dropless-141b (held out) | 512 x 80 | too slow | 2.65 |  |  | 18 | 331 |
| dropless-235b | 1,024 x 80 | too slow | 3.24 |  |  | 25 | 331 |
| lora-8b (held out) | 16 x 32 | 3.53 | 1.59 | 2.21 | 31.9 | 14 | 323 |
| lora-70b | 16 x 80 | 12.74 | 6.42 | 1.98 | 77.6 | 35 | 286 |
| lora-123b (held out) | 64 x 32 | 29.41 | 11.84 | 2.48 | 30.7 | 36 | 193 |

- The four dropless mixtures get an estimate, but no certified plan within 330 s. The two that we looked at are at 11 and 16 times their floor, mostly in traffic.
- **XLA can need far more than the estimate for microbatches with kept activations.** `dense-8b` was estimated at 27.6, 21.3, 23.5 and 21.2 GB, and needed 40.2, 26.3, 34.7 and 27.5.
  That costs four builds and 3% of its step, and `dense-14b` loses 7% between its first estimate and its plan. [The cause](gpu-module.md#loops-over-microbatches-and-joined-matmuls) has since been removed.

## Planning time

| Change | Effect |
|---|---|
| Variants are solved side by side. In Python 3.11 a cached property has one lock for all instances, which had also made the choice of the inner axis serial | Not timed by itself |
| Advice on annotations is worked out while XLA compiles | It took 5.4 of 18.7 s on 4,096 devices |
| Transfers are counted for one device of each class, and their crossed sub-axes are cached | Listing pieces took 2.0 s on 4,096 devices. The largest table is now an eighth as long |
| The estimate is printed before an accelerator's compiler runs | See the table |

**Rerolling before the other passes was not built.** Of the unrolled decoder's 34 s of passes, 33 were one pass with a quadratic analysis, which is now linear, and a test counts
calls to keep it so. A stored plan names operations by their positions after those passes, and a run's identity is that graph's hash, so another order
would stop old runs from resuming, for a gain of a few seconds.

| For CPUs, from an empty cache | seconds | core-seconds | target |
|---|--:|--:|--:|
| The 18B decoder | 16 | 26 | 5, **missed** |
| The same, unrolled | 32 | 45 | 10, **missed** |
| The same on 4,096 devices | 11 | 20 | 8, **missed** |
| Transformers' Llama 8B | 31 | 34 | 30, **missed** |
| Its 70B | 48 | 47 | 60 |

**The 18B became slower to plan:** it took 14 s and 16 core-seconds at 16419c2a. Its first build now leaves room for one more kept activation, which
saves 1.8% of the step and costs a second search and build. Of 17 s in one log, tracing and fusing took about 1, the two searches 6, lowering twice
5.6, and waiting for XLA 4.5. Even one round would miss the target. Lowering is Python, and so runs beside nothing else.

## One allowance

Passes, solves and builds are charged to one count, and the last resorts that seldom help end when it is used up. A proposal that grows
its graph over fourfold, plus 10,000 operations, is dropped before the graph is analysed. That was one cause of the fuzzer's runaway 1200337, whose replay still had not ended when we stopped it after 150 s.

The first attempts and the smallest plans are exempt, since without them a step that fits would be refused. The count does not know that disturbed code
takes six times as long to build either. So **we expect most of the [known runaways](bugs/planning_runs_away.md) to remain**, and no new campaign has run.
Building without LLVM's optimisations, just to learn the memory, saved nothing on seed 1200104: 3.5 s either way. We did not confirm that XLA obeyed the flags.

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

`benchmarks/large/table.py` at a9b2cc97, two at a time on three busy cores. The last column is the table before, from af601819, three at a time on five. The floor is the
model's arithmetic at 750 TFLOP/s. The target `h100` sustains 600, so no plan can get below 1.25.

| job | devices x GB | step, s | floor, s | ratio | peak, GB | first figures, s | certified, s | before: step; certified |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| dense-8b | 64 x 32 | 4.42 | 2.25 | 1.96 | 29.5 | 17 | 92 | 4.64; 275 |
| dense-14b (held out) | 16 x 80 | 6.62 | 3.89 | 1.70 | 70.8 | 14 | 49 | 7.10; 181 |
| dense-27b (held out) | 256 x 32 | 7.35 | 3.77 | 1.95 | 30.6 | 21 | 59 | 7.35; 43 |
| dense-72b | 512 x 80 | 19.05 | 9.99 | 1.91 | 67.8 | 21 | 108 | 19.05; 79 |
| dense-70b (held out) | 512 x 80 | 36.84 | 19.63 | 1.88 | 70.7 | 27 | 129 | 36.84; 148 |
| dense-70b-wide | 4,096 x 80 | 9.22 | 4.91 | 1.88 | 74.7 | 23 | 73 | 9.22; 57 |
| dense-123b (held out) | 1,024 x 32 | 16.44 | 8.30 | 1.98 | 31.7 | 15 | 52 | 16.44; 51 |
| long-8b | 256 x 80 | 6.65 | 3.24 | 2.05 | 65.6 | 8 | 39 | 6.65; 33 |
| long-32b | 512 x 32 | 7.09 | 3.22 | 2.20 | 27.2 | 21 | 79 | 7.09; 59 |
| long-70b (held out) | 1,024 x 80 | 14.84 | 7.37 | 2.01 | 65.3 | 12 | 55 | 14.84; 43 |
| dropping-47b | 256 x 32 | 5.17 | 1.74 | 2.97 | 31.7 | 47 | 80 | 5.17; 54 |
| dropping-30b (held out) | 128 x 80 | 3.41 | 0.50 | 6.75 | 77.4 | 25 | 132 | 3.41; 102 |
| dropping-141b | 2,048 x 80 | 7.34 | 2.65 | 2.78 | 61.3 | 17 | 91 | 7.34; 85 |
| dropless-30b | 64 x 80 | 2.01 | 0.50 | 3.99 | 69.3 | 9 | 93 | too slow; 331 |
| dropless-47b (held out) | 256 x 32 | 2.35 | 0.87 | 2.70 | 24.8 | 21 | 75 | too slow; 330 |
| dropless-141b (held out) | 512 x 80 | 6.82 | 2.65 | 2.58 | 69.8 | 20 | 102 | too slow; 331 |
| dropless-235b | 1,024 x 80 | 12.47 | 3.24 | 3.85 | 78.9 | 16 | 107 | too slow; 331 |
| lora-8b (held out) | 16 x 32 | 3.24 | 1.59 | 2.03 | 31.1 | 20 | 83 | 3.53; 323 |
| lora-70b | 16 x 80 | 12.55 | 6.42 | 1.95 | 77.7 | 31 | 113 | 12.74; 286 |
| lora-123b (held out) | 64 x 32 | 29.07 | 11.84 | 2.46 | 30.8 | 27 | 63 | 29.41; 193 |

Five of the held-out jobs have since been looked into, but nothing was tuned on them. All twenty are certified within 3 minutes, and no step is slower than before. **Fifteen miss the 15 s for first figures** at about a core and a half each. Alone on three cores, an earlier
plan of the 235B took 21 s: 3 to start, 4 in tracing and passes, 9 solving five variants, 4 in the winner's thorough search and 1 on the finalists' timelines. At 74edd768 it took 13 s, and was certified in 70.

- **Why XLA had needed far more than the estimate [for microbatches](gpu-module.md#loops-over-microbatches-and-joined-matmuls).** `dense-8b` was estimated at 27.6 GB and needed 40.2, which cost four builds. XLA's live ranges showed eleven large stacks of gradients
  where there should be three. Our loop over microbatches was software-pipelined, and so ran two iterations a trip, and XLA then peeled a trip: four copies of the step. One iteration a trip (fcd402e2) took
  XLA's figure from 39.3 to 32.7 GB, with two copies. Pipelining only the innermost loops, and leaving their output stacks unfilled, took it to 28.9. We did not separate those two. The predicted step stayed at 4.50 s.
  `dense-8b`, `dense-14b` and the three LoRA jobs gained, together with changes to the search of the same day.
- **The dropless mixtures** have [an entry of their own](experts.md), with the profile of the 235B, which misses its target of 3.
- **`dropping-30b` is mostly its own arithmetic.** GShard's matmuls with one-hot arrays take 1.38 of its 3.4 s, and the floor does not count them. The experts take 0.69 s. Gathers would not compute the same
  where a token is infinite or NaN, so we did not put them in their place. The other two jobs that drop tokens were not profiled.
- **`lora-123b`** must recompute everything in 32 GB, which adds half to a step that has no weight gradients. Of its 29.1 s, the frozen matmuls take 20.3, attention 3.4 and communication 3.3.
- **A step that fits was never solved with recomputation,** since its bound with free links gains only 3%. For `moe` without checkpoints, selective recomputation takes the timeline from 0.350 to 0.285 s, and the memory from 25.2 to 8.4 GB. It is now an opening
  if a fifth of the step is memory traffic. The floor of its compiled kernels is 0.126 s, where it was 0.151, against tuned JAX's 0.093, so **it is still 35% over**. Matmuls take 0.055 s and attention 0.006.
  The other 0.065 s is a long tail: about 0.010 of checksums, and then transposes, packing and stacks, with no kernel over 0.003 s.

## A loss over a large vocabulary

Tiling already made a loss and its gradients in one loop, with no matmul repeated, for four of five spellings that we tried. The fifth was `logits[:, :-1]`, which left only the examples to tile: with one for each device,
nothing was saved. Moving the slice before the matmul would drop a product of zero and the last position's activations, which as written can be NaN. So `DelaySlices` moves it after the loss, which is exact. Seven spellings
now fit in half the size of their logits, where that one needed 1.5 times. The loop is taken only where memory asks for it, since it saves no time.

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

## The gate and the ratios, beside both floors

`benchmarks/planning.py` prints every target. Its `gate` ran at f13201dd, and its `ratios` at 2f1c2cb1. XLA certified each plan. "Kernels" is a roofline over what XLA compiled, with communication free.

| | step, s | arithmetic, s | kernels, s | over arithmetic | target |
|---|--:|--:|--:|--:|---|
| dense-72b | 19.05 | 9.99 | 13.97 | 1.91 | |
| dense-70b | 36.84 | 19.63 | 27.21 | 1.88 | 2, met |
| dense-70b-wide | 9.22 | 4.91 | 6.53 | 1.88 | 2, met |
| long-8b | 6.65 | 3.24 | 5.44 | 2.05 | 2.5, met |
| dropless-235b | 12.47 | 3.24 | 8.40 | 3.85 | 3, [**missed**](experts.md#why-3-times-the-arithmetic-is-missed) |

**The gate holds, at 1.000.** With 1, 2, 4, 8 and 16 microbatches the 72B takes 19.05, 19.09, 19.95, 21.14 and 24.96 s. It takes 25.22 and 24.03 s in 2 and 4 stages, and 19.05 and 19.34 s under 72 and 60 GB.

**For `long-8b` the roofline was 8.60 s, above the prediction, and the fault was the roofline's.** It counted a conditional as its costliest branch. The backward pass of attention loops over 16 x 16 blocks, of which the causal mask
skips 120 and halves 16. At 0.69 ms a block and 32 layers, that is 2.81 s too much. Another 0.35 s was for the other kernels of the branch with a bias, which no causal block takes.
For the large jobs, the script now counts the branch that each block takes, and the table has that figure, from ad09247d's plan. The prediction did not change. The other rows were not run again.

Four more parts of the script have run once, only to show that they work: `plans`, `check`, `large --large-job lora-8b`, and `fuzz --seeds 2` on a log that had both seeds.
The machine was too busy for their times to mean anything. `starts` has never run, though `benchmarks/waits.py` makes the same calls.

## Does everything that fitted still fit?

For 15 cases we took the smallest cap that the release's refusal quotes, and planned with both builds under it and with the job's own cap. They were ten examples at size "small" on 16 devices, the small decoder in 4 stages,
and four stacks of MLPs. The examples were planned at 147b22a5. We stopped `unet`, for which the release had used 286 core-seconds without an answer.

- The stacks showed [two faults of pipelines](bubbles.md#caps-and-schedules-that-the-release-did-better), which are mended. Their steps are now at most 2% longer than the release's.
- No example's predicted step is longer than the release's.
- **`moe` needed 43.8 MB for 42.4,** because fusing attention was never taken back. With 64 microbatches its scores are small, and the plain code needs less. A refusal on the native engine now builds that plan too (8ee858d8),
  at the cost of one more descent and build.
- **Two caps are still refused, by under 0.5%.** With 0.1 MB more, `moe` and `state_space` get the release's rewrites, traffic and predicted step.

| Bytes of the bound | `moe`, 66007733 | ad09247d | `state_space`, 66007733 | ad09247d |
|---|--:|--:|--:|--:|
| one call of the step | 26,530,616 | +24,576 | 19,583,241 | +73,728 |
| constants in the code, four copies | 1,008 | +6,208 | 320 | the same |
| snapshot, batches, metrics, workspace and messages | 15,861,072 | the same | 16,346,129 | the same |
| in all | 42,392,696 | 42,423,480 | 35,929,690 | 36,003,418 |

The state, the batch and the number of arrays are unchanged, so the call has grown in XLA's temporaries or in its scratch. Nearly all the new constants are in `init`.
We did not find which temporaries have grown, so we cannot say whether they are needed, and none was won back.
The likeliest cause is [the rounding of every product](rounded-products.md), which mended a wrong answer and added 2% to the uncapped `state_space`. We have not tested that.

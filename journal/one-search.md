# One search, a lower bound, and a timeline

Times are predicted unless it says otherwise. "Slow links" are machines of 8 workers on 100 MB/s. *Regret* is a plan's step
over that of the best legal plan known, as `benchmarks/regret.py` measures it.

## The problem

At 4bf405f the search was six nested loops, and an independent review showed that its good plans were partly luck.

- On slow links, "deep" took 3.27 s with 48 layers, 5.58 s with 47, and 5.66 s without its annotations.
- A step that fitted in 602 MB with `--microbatches 4` was refused under 640 MB, because two microbatches saved under a tenth.
- A network with 48 batch norms grew to 218,000 operations as microbatches, and planned for 17 minutes.
- The solver minimised a sum, and overlap was subtracted afterwards by formulas of its own.

## Starts and the bound: count sub-axes

Local search cannot leave a basin, since changing how a loop uses the machines takes several sub-axes at once. Six times the
random starts once gave a plan 19% worse. Integer programs, as in Alpa, must list each node's strategies, and nine sub-axes
have millions. But sub-axes of one size on one kind of link are interchangeable, so a node can be labelled with counts. That
leaves hundreds of labels, and a pass of TRW-S over the decoder and back takes 25 ms. It gives starts and a bound at once.

- **The bound was false at first, by 1e-12 s.** On 200 small problems it exceeded HiGHS's optimum in 9 of 10 batches. Messages
  are floats, and hold latencies of 1e-5 s beside optima of 1e-9 s. Each message now gives up its own rounding error.
- **Six sub-axes are tracked.** The others are taken to be free, so the bound is tight where the slow links are all tracked or
  arithmetic dominates, and useless for "deep" on uniform links, where latency does:

| gap | full, CPU | full, V100 rates | small, CPU | small, slow | vit, slow | deep, slow | deep, uniform links |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 0.7% | 1.8% | 0.2% | 4.6% | 0.2% | 8.4% | 35% |

- **The relaxation's starts lost a tidy order of sub-axes** in one test. The cost was the same to 8e-8 s, but the reshard then took
  two hops and sent 22% more. A last move now sorts each axis's sub-axes where that is free.

## Prices of memory

The old ladder priced the latest peak, and overshot by 8 to 500 times. Kelley's method picks prices by a linear program over
the solutions so far. We solve it with 20 lines of simplex, because SciPy's pivots and BLAS's sums may differ between machines.

- **A wrong guess: that the program's prices would do as they are.** They sit on a few program points, and the solver moved its
  peak elsewhere. With a budget of 53 MB it returned 158 MB even at 5e-8 s a byte, and ended at 3.78 s. Pricing a wider band of
  points changed nothing. Keeping a quarter of the price on every point that was ever over the budget gave 3.56 s.
- **The relaxation at every price is too slow.** A prototype did that, and planned "deep" in 49 s against 15. Now each variant gets
  a rough search, which starts from a relative's solution, and only the winner gets the relaxation at its final prices.
- **A smaller first budget for overlap's sake was worse.** "Deep" has a cliff just below 57 MB, and 0.79 of its cap fell off it.

## One search

Moves come in a fixed order, so a forced flag is a subtree. Making a variant of the decoder takes 0.1 to 0.2 s and solving it
1 to 4 s, so the search makes many and solves few, best first by an optimistic estimate (4566061).

| "full" on 64x8, by the solver's sum | before | after | rewrites now |
|---|--:|--:|---|
| 32 GB | 12,815 s, 76.5 GB sent | 12,206 s, 89.3 GB | kept activations |
| 16 GB | 13,086 s, 86.8 GB | 12,480 s, 149 GB | 2 microbatches, kept activations |
| 8 GB | 13,161 s, 148 GB | 12,562 s, 222 GB | 4 microbatches, kept activations |

- **What to keep is decided at the price of memory.** The solver is asked for a solution at the price that the activations would
  pay. On the main job it gives up 13 GB of gathered weights for 13 s, and the activations then save 620 s.
- **Microbatches are not tried just to make room for more activations.** On the main job two would be 9% faster by the model, and
  would send 140 GB, where we hold ourselves to an expert's 108.7. So that job has a regret of 1.09, on purpose.
- **With no cap, kept activations may take 1 GB, or double the step.** Keeping them all would be fastest, but a user's checkpoints
  may be all that keeps a step inside the machine.
- **A wrong guess: that a move costs about the same wherever it is made.** To save work we remembered the least time that each had
  added. A tiling before any recomputation added 2,700 s, and so no tiling was tried again: 1,697 s in place of 1,238. It is now
  remembered only among variants that differ in their number of microbatches.
- **A wrong guess: that a relative's shardings are always a good start.** Without its checkpoint, "deep" passed the shardings of a step
  that could not fit on to its recomputation, which then seemed to take 4.99 s and lost to microbatches. A variant that comes out 4%
  above what its relative promised is now solved afresh: 3.48 s.
- **Refusals were slow at first**, 45 s and more for toy programs, since a budget of zero asked for two million trips. The search now
  turns greedy after half its moves, or at once if the arguments alone exceed the budget.
- **The model fuzzer found 3 false refusals in 1,800 models.** In each, about 400 kB that the estimate cannot see went away only with
  6 to 16 microbatches. Before a refusal, the search now also builds the two largest numbers of microbatches.
  That cured 6 of the 10 in the whole run. In three of the rest, the plan that fitted had an estimate 3% to 39% *above* its true peak, and
  above the cap, so it was never solved. After a near miss, the search therefore
  repeats itself as a larger cap, no cap and the two extreme counts would make it. That cures those three, and proves nothing:
  the fourth is still refused, 1% short, and fits with a forced count under a slightly larger cap.
- **Code that grows with the square of the depth is refused**, forced or not, above 4 times the operations. 15 batch norms give 7.4
  times, and `examples/unet.py` 2.0. Our first limit was 8, and XLA had not compiled the result after 150 s.

## The timeline

`spmd/timeline.py` (2d48e16) simulates the per-device program on three lanes. It replaced the three formulas by which overlap
reported its savings. It ranks up to six finalists, and it matters: for "small" on slow links, it prefers a plan whose sum is
2.20 s to one of 2.07 s, because the first overlaps down to 1.69 s. [prediction.md](prediction.md) compares it with runs on slow links.

- **Solving again with three times the weight on the busier lane** (e6cbdab) gained 0.6% on one job of seven and nothing on the
  others, for up to 40% more planning. We removed it.
- **Solving again with no stack split by layer** (d4841a1) took unannotated "deep" from 3.39 to 2.93 s, but nearly tripled its
  planning, and sent 310 MB out of a machine in place of 243. We removed it. It belongs in the solver's own costs.
- **Ranking finalists' memory by liveness on the program** would not help. For "deep" it gave 54.2 to 55.3 MB for plans that need
  67 to 75 MB once built, and ranked the largest among the smallest. The difference is in message buffers.

## Results

Regret is not yet under 1.02. Of the benchmark's 224 plans, the median is 1.000, 44 are above 1.02 and 8 above 1.1, where there were
39 and 22. The best known plans have improved too, which raises the bar. About half of the 44 lose to `--microbatches 2`, for the
reason above. The worst are jobs without annotations on slow links: `unet` (1.33) and "deep" (1.23, and 1.31 on a flat mesh). That
run came before the fix for inherited shardings.

**A wrong guess: that those lacked a good start.** With a data-parallel start, `unet` has a lower sum than with
its annotations (0.208 s against 0.220) and overlaps less, and `vit`'s timeline went from 0.64 s to 0.87. We left it out.

Planning "full" took 1.05, 1.09 and 1.16 times as long as before, in alternating runs on five busy cores, and "deep" on slow
links 0.92 times, in one run. Steps that need several rewrites plan more slowly: `gqa_lm` without its checkpoint takes 35 s.

## A second round on regret

Run again, the benchmark had 39 plans above 1.02 and 17 above 1.05. We traced the worst of each case, and found five causes.

| cause | change | effect |
|---|---|---|
| The solver charged each gradient its own latency, which a bucket shares | such a reshard pays a tenth | `unet` without annotations: 0.193 to 0.148 s |
| It did not know that a stack split by layer cannot be streamed | only other stacks get a discount on their bytes | `vit` without annotations: 0.63 to 0.61 s |
| Overlap looked at the program's next 16 reshards, but gradients are made in the reverse order | it looks at those that are ready | `lstm`: 0.99 to 0.92 s. 48 small layers expose 30% of their traffic, not 89% |
| Sums with and without a pipeline were compared as they were, and overlap hides far more of the second | each kind is scaled by one timeline | `moe` without checkpoints: 1.55 to 1.23 s |
| Microbatches were tried only for a step that did not fit | also where they make room for kept activations | `gqa_lm` at a V100's rates: 29.7 to 28.8 s |

- **A wrong guess: that hidden bytes should be nearly free.** At 0.4 of their time, the solver filled the link, and `moe` went from
  1.02 to 1.63 s. They now pay 0.9. The best plan is solved again at 0.4 and with no discounts, which gains up to 2% more.
- **Microbatches for room need described links.** At the default rate, four would make the main job 14% faster and send over 200 GB,
  where we hold it to an expert's 108.7. So eight of its probes have regrets of 1.08 to 1.18, on purpose. That is more than
  before only because the faster plan is now known.
- A second build that missed the cap by 0.6% used to end the search, and lose 5%. It now gets one more try.

Now 27 of 224 are above 1.02, and 10 above 1.05: those eight, and two pipelines of "small" (1.07 and 1.11), to which the discounts do
not apply. **The aim is still missed.** With each search's plans known to the other, the old one has 76 above 1.02 and 37 above 1.05,
and the new one 31 and 10. 55 plans became over 2% faster, and five became 2 to 4% slower. 83 of the plans were made just before the last
change and the new handling of caps. None of the new plans has been timed on machines.

We then ran ten small cases that we had not tuned on, once, with five probes each: `state_space`, `neural_operator`, `dropless_moe` and
`long_context` on two targets each, and `gqa_lm` and `recommender` on slow links. **Six of the 50 plans are above 1.05**, and the rest
within 1.02. The worst are `long_context` at a V100's rates (1.14), `neural_operator` (1.08) and `recommender` (1.06). In each, the
order of the mesh's axes changes the time. We have not traced why.

## What is left

- Pipelines with equal sums differ by up to 10% on the timeline, and the solver cannot tell them apart.
- About 90 named constants steer plans, in the search, the solver, the passes and overlap. The aim was 30.
- A build that misses the cap by 2% can fall off a cliff, since the estimate does not see message buffers.
- The solver's sum, `planner/exposure.py`, and the formulas for stages and rerolling still predict time by themselves. They only propose.

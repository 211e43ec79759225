# Pipeline stages

On 64 machines, decoder "deep" spent most of a step waiting while each machine fetched all the weights and returned all the
gradients ([streams.md](streams.md)). Stages cut that traffic to under a third. **But their time was not predictable, so the
planner does not take them unasked.** `--stages S` forces them.

## Traffic

| | without stages | with 8 stages | peak memory with stages |
|---|--:|--:|--:|
| "full" on 64x8, sent by a device | 76.5 GB | 16.2 GB | 30.7 of 32 GB |
| the same, written unrolled | | 28.4 GB | 25.8 of 32 GB |
| "deep" on 64x8, out of a machine of 8 workers | 280 MB | 84 to 87 MB | 41 to 48 of 67 MB |

We have not looked into why the unrolled step sends more.

## Time

"Deep" on 64 machines of 8 cores with their links capped, planned for those links. The figures are median seconds a step, over 5
or 7 steps, in alternating runs. The machines shared no disk, and the copy that ran there had its check for that turned off.
So these runs time steps and say nothing about commits.

| link of a machine | | predicted | measured | worst step |
|---|---|--:|---|--:|
| 100 MB/s | 8 stages | 1.66 | 2.43, 5.32, 7.52, 4.91 | 9.1 |
| | none, with a poor plan | 5.5 to 5.9 | 7.32, 7.34, 7.10 | 7.9 |
| 45 MB/s | 8 stages | 2.61 | 6.31 (one run) | 14.3 |
| | none | 6.60 | 29 (one run, stopped after 4 steps) | |

At 100 MB/s, the losses with and without stages agree to six digits after 7 steps. No finished run had to recover. We compared the
first two runs with stages: they ended with the same state digest, and sent exactly the planned bytes.

The plan without stages at 100 MB/s is no fair baseline. That day's solver had too small a table limit, and its plans sent 484
to 501 MB out of a machine. The 280 MB plan is predicted to take 3.3 s there, and was not run. If it missed its prediction by
the same quarter, it would have beaten three of the four runs with stages. At 45 MB/s the baseline was the 280 MB plan. We do not
know why it took four times its prediction, and one pair of runs proves nothing.

The runs without stages were steady because the link bounded them. Those with stages varied threefold with one plan. Their
hosts were taking cores away: over about six minutes, three machines lost 190 to 250 core-seconds each. A pipeline of 8
microbatches does almost twice the arithmetic, idle slots included, in 773 collectives, so it should suffer more from that. This
is a guess, since we have no figure for each run.

We had built the automatic choice (2c4b8f0). It ranked schedules by formula, solved the best one, and took it if it won by a
tenth even against a plan that hid all its arithmetic. It chose as we wanted: stages for "deep" at 100 MB/s, and none for "full"
or for "small" at 184 MB/s. But it also chose them at 400 MB/s, from predictions that were 1.5 to 4.5 times too low, so 44f411d
removed it. It should return once the cost model prices the wait for the slowest machine, and steadier machines confirm that.

## The design

**Each scan is pipelined by itself, in place of one-forward-one-backward.** That schedule has the same idle time, puts the loss
on one stage, and cannot run if the backward pass needs a sum over the whole forward pass, as a balancing loss does.

**Rules get the stage dimension, in place of `jax.vmap`.** A prototype used `vmap`, which needs a batching rule for each primitive
and turns slices into gathers. The "per_stage" operation wraps any rule, a user's included, and each device runs the kernel that it
would have run anyway. It also gives the planner one factor to pin to the stages' sub-axes in every node.

**The pass comes last.** Recomputation, loops over pieces and kept activations work on the plain scans, and each variant is
pipelined before it is priced. None of them had to learn about nested scans over ticks.

**Microbatches enter and leave at the first stage, in both passes.** The ring's hop from the last stage to the first is sent
anyway. An array whose stage dimension has size 1 lies on the first stage, so an ordinary reshard brings the batch there.

**Seeds.** With the stage factor pinned, the solver starts from plans that split a microbatch over a stage's devices and keep
gradients partial until the loop ends. For "deep", the seeds cost 6.5 and 7.3 s, and local search took both to 1.58. We did not
try it without them, so their share of the result is unknown. Reading or updating a row is now priced as that row and not as its stack.

**The schedule comes from a formula**, and among those within a tenth of the fastest, the one with fewest laps wins. For "full",
8 microbatches in 6 laps and 16 in 3 are idle equally long, but the first sent 30.9 GB and the second 15.8.

## Faults found on the way

- The fuzzer pipelined a pipeline, which wrapped "per_stage" in itself. That is now refused.
- Rolling up runs of only two layers also rolls up two like operations in a row. Such a scan counts only if it does real arithmetic.
- On JAX 0.12, only the backward pass of shared weights was pipelined. The scans without a stack of weights were passed over, because
  the backward one seemed to have such a stack.

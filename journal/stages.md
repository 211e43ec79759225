# Pipeline stages

On 64 machines, decoder "deep" spent most of a step waiting while each machine fetched all the weights and returned all the
gradients ([streams.md](streams.md)). Stages cut that traffic to a fifth. The first version's time was not predictable, so it had to be asked
for. [The second](#the-second-version-an-open-chain) is taken unasked. [bubbles.md](bubbles.md) has the third.

## Traffic of the first version

| | without stages | with 8 stages | peak memory with stages |
|---|--:|--:|--:|
| "full" on 64x8, sent by a device | 76.5 GB | 16.2 GB | 30.7 of 32 GB |
| the same, written unrolled | | 28.4 GB | 25.8 of 32 GB |
| "deep" on 64x8, out of a machine of 8 workers | 280 MB | 84 to 87 MB | 41 to 48 of 67 MB |

We have not looked into why the unrolled step sends more.

## Time of the first version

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
The variation turned out to be mostly our own pacing ([slow-links.md](slow-links.md)).

## The design

**Each scan is pipelined by itself, in place of one-forward-one-backward.** That schedule has the same idle time, puts the loss
on one stage, and cannot run if the backward pass needs a sum over the whole forward pass, as a balancing loss does.

**Rules get the stage dimension, in place of `jax.vmap`.** A prototype used `vmap`, which needs a batching rule for each primitive
and turns slices into gathers. The "per_stage" operation wraps any rule, a user's included, and each device runs the kernel that it
would have run anyway. It also gives the planner one factor to pin to the stages' sub-axes in every node.

**The pass comes last.** Recomputation, loops over pieces and kept activations work on the plain scans, and each variant is
pipelined before it is priced. None of them had to learn about nested scans over ticks.

**Seeds.** With the stage factor pinned, the solver starts from plans that split a microbatch over a stage's devices and keep
gradients partial until the loop ends. For "deep", the seeds cost 6.5 and 7.3 s, and local search took both to 1.58. We did not
try it without them, so their share of the result is unknown. Reading or updating a row is now priced as that row and not as its stack.

**The schedule comes from a formula**, and among those within a tenth of the fastest, the one with fewest laps wins. For "full",
8 microbatches in 6 laps and 16 in 3 are idle equally long, but the first sent 30.9 GB and the second 15.8.

## The second version: an open chain

Without pacing, 8 stages took 1.25 s on the machines' own links and 2.2 to 2.5 s at 100 MB/s, where 3c9765a took 1.53 and 3.25. Of
83 MB out of a machine, 45 were weights and gradients, 17 brought the batch to and from the first stage, and 16 were hops. None of it overlapped.

**The result**, for 512 workers on 64 machines, with no flag but the measured links. Runs alternated with 3c9765a, which had its default links since
it plans best for those. Each run's losses were checked against the others', and repeated runs ended with the same digest. Only the last step was committed.

| link of a machine | seconds a step | 3c9765a | now | times as fast | target | predicted | most cores stolen |
|---|---|---|---|--:|--:|--:|--:|
| their own | mean of 12 | 1.57, 1.45, 1.46 | 0.96, 0.94, 0.95 | **1.54** | 1.5 | 0.91 | 1.3 |
| 100 MB/s | median of 6 | 3.74, 3.74, 3.76 | 1.54, 1.47, 1.47 | **2.54** | 2 | 1.22 | 1.0 |
| 45 MB/s | median of 4 | 8.82, 9.35, 8.93 | 2.54, 2.48, 2.50 | **3.57** | 2.5 | 1.58 | 1.9 |

The last column is the worst machine's worst 10 s during all six runs. The first target is met narrowly: two earlier pairs of runs, in which the new code was
traced, gave 1.49 by their medians. At 100 MB/s, 3c9765a had taken 3.25 s on other machines, against which the ratio is 2.2. The prediction is 17% and 37% too low on capped links,
probably because it knows nothing of lost packets. The plans have 16 stages, with 32 microbatches on the own links and 64 on the others, and send 52 to 60 MB out of a machine.

Two runs of 200 steps followed on the own links, with default commits to local disks, the log in etcd, and a standby. The second met four faults and had three spares.
Both ended with the same digest. Time lost is how much later the last step before the fault was finished again.

| one run each | measured | target | |
|---|--:|--:|---|
| median step, with 53 commits | 1.00 s | | |
| slowest 1% over the median | 1.40; the worst step 1.76 | 1.25 | **missed** |
| export of 573 MB from 64 machines, with no address given | 9.6 s | 10 | met |
| lost to a killed worker | 2.8 s | 2 | **missed** |
| lost to a machine that falls silent | 8.8 s | 8 | **missed** |
| lost to the leader's machine, likewise | 9.5 s | 8 | **missed** |
| lost to a machine with 24 busy loops beside its workers | 20 s in their 80 s | 20 in all | **not shown** |

Each of the first three faults replayed two steps, and a silence takes 5 s to notice. The loaded machine was named after 11 s, but was not moved. By then the only spare left was a machine that the run
had itself found slow and replaced twice, for 1 to 2 s each time: it had been given ranks again when the leader was lost.

The steps below were tried on 16 machines with a quarter of the batch, so that each did the work of one of 64. Figures are median seconds
of 9 to 12 steps on their own links, one for each run. 3c9765a took 1.43 there. The hosts stole up to 1.8 cores at times, so single runs show little.

| | 8 stages, 8 microbatches | 8, 16 | 8, 32 | 16, 16 | 16, 32 | 16, 64 |
|---|---|---|---|---|---|---|
| An open chain, and idle slots skipped | 1.29 | 1.31 | 1.14 | | 1.07 | 3.42 |
| And the microbatches streamed | | 1.17 | 1.95 | 1.08, 1.12 | 1.50, 0.99, 1.15, 1.14 | 1.02 |
| And layers with no collective | | | | 0.98, 0.95, 0.95 | | |
| And collectives among 2 or 4 workers, in place of 8 | | | | | **0.87, 0.86** | |

**The ring was the first cost.** Microbatches used to leave by the hop from the last stage to the first, which was sent anyway. But
that hop closes a cycle, so each tick waited for a hop and for the slowest of 64 machines. With one lap nothing now returns, and the sockets'
buffers let each stage run ahead of the next. It took no asynchronous code. Several laps still need the ring, and the formula now seldom picks them.

**Smaller microbatches shorten the bubble**, to 32% of the ticks for 16 stages. The formula used to stop at one example for each device. Now it stops at one for each machine.

**Streamed microbatches make many stages affordable.** Twice the stages halve a machine's weights, but double the batch that the first and
last stage must take in and give out, to 34 MB for 16 stages. In a chain those two links are free while it runs, so the streams of
[streams.md](streams.md) carry the batch, with a route for each slab. It needed no new C++, and holds three more copies of the queue, about 3 MB.
Its gain did not show on the own links, where it can be 0.07 s at most. At 100 MB/s it hides a predicted 0.34 s; we did not time it alone there.

**Then the network was a tenth of the step, and the collectives inside a machine were the rest of the trouble.** The planner split each layer over all 8 workers,
since calibration says that such a collective takes 15 to 50 us. In the traces they took 0.1 to 0.5 ms, and steps varied from 0.9 to 10 s. A core that
is interrupted stops all 8 workers at the next collective, whereas independent workers catch up in the chain's slack. A plan with no collective in its layers never
took more than 1.10 s in 60 steps. So these collectives now count 6 times (`planner/exposure.py`), and the planner then finds a plan like the last row's by itself. Charging each a fixed
0.3 ms instead gave a plan that took 1.18 and 1.34 s.

**Skipping idle slots** gained nothing where layers have no collectives (0.98 and 0.95 with, 0.95 and 0.94 without). With collectives, one pair of runs gave 0.99
against 1.24. It is a loop of no trips, since XLA would copy the gradients' totals into a `cond`. Devices then count different numbers of collectives, so the
transport starts a new numbering after each tick. The hops of idle slots are still sent, because they use links that nothing else needs then.

**Matmuls now read a stage's weights in place.** A slice of a dimension of size 1 had hidden them from the kernel, so each layer's weights were copied for each microbatch.

| Not built, or not kept | Why |
|---|---|
| The state in the stages' layout | Of the 23 MB that 16 stages move, it would save 6. The other 17 go among a stage's own machines, since the optimizer's state must be split. It would also spare two exchanges among all 64 machines, which lose packets on capped links, so it is the next thing to try |
| Weights streamed lap by lap | The first stage needs its weights first and has its gradients last, so only later laps can hide. Each lap adds as many bytes of hops as 16 stages have of weights, and needs the ring |
| Fewer bytes in flight at 100 MB/s | On 64 machines, windows of 16 kB took 2.16 s and of 40 kB 1.62, against 1.66 as they are |
| Gradients accumulated by the matmul kernel | It would save one of three passes over them. We ran out of time |

**The choice.** A formula prices each number of stages that divides the machines, and proposes the best if it beats plain scans by a quarter. That variant then competes in
the search like any other. The timeline had priced every halo and hop at nothing, and now prices them by their busiest device.

## Faults found on the way

- The fuzzer pipelined a pipeline, which wrapped "per_stage" in itself. That is now refused.
- Rolling up runs of only two layers also rolls up two like operations in a row. Such a scan counts only if it does real arithmetic.
- On JAX 0.12, only the backward pass of shared weights was pipelined. The scans without a stack of weights were passed over, because
  the backward one seemed to have such a stack.

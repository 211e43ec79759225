# Recomputing activations without being told to

## The problem

With its one `jax.checkpoint` removed, the 18B decoder needed 414 GB a device and was refused. So were all five public models
that had been tried without checkpoints.

## What we built

Recompute everything that can be, and then let the existing `KeepActivations` buy back the costliest results with the memory that is
left. The alternative is to choose the saved set directly, by a min-cut with a price on memory, as PyTorch's partitioner does. We did
not build it. It needs sharded sizes, which are known only after the solver has run, and it would give a second mechanism for what
hand-written checkpoints already need.

- **Scans.** The backward scan repeats the forward body, from saved carries.
- **Straight-line code.** Dynamic programming cuts the forward pass where the fewest bytes cross. A value that crosses several cuts
  is charged once. Otherwise an attention mask or a skip connection would count against every cut that it spans.

## Not solving what cannot fit

Solving the 414 GB variant only to learn that it does not fit would take longer than the rest of planning. Its peak with every array
split over the whole mesh is a lower bound, and needs no solver. A variant that is over the budget by that bound is never solved.

## Three mistakes, each of which only cost traffic

All three gave right answers, and showed only against the hand-checkpointed plan, which sends 76.5 GB on 64x8.

| The graph after the pass | Sent |
|---|--:|
| Small saved values stay saved, and "small" included the weights, which are small beside a 4M-token carry | 77.5 GB |
| Only values that depend on the carry count, but the forward scan still stacked its own input weights again | 80.0 GB |
| Those stacks are bypassed, but recomputation read the weights behind the barrier and the gradients read them before it | 83.0 GB |
| Everything goes through the barrier, as with `jax.checkpoint` | 78.3 GB |

The first row is after a second round with a larger budget, and the others are for the first budget. We took the third row for noise in
the solver. A twelve-line model showed the cause: two gathers of each weight in the backward pass, 45.1 GB against 38.6.

## On real workers

`benchmarks/rematerialization.py` trains each example without checkpoints, under a cap that refuses it as written, alternately with the
original. Losses agreed and the memory bound held in every run that finished. These are step times over the original's, on an idle machine.

| "small" | Runs | Median |
|---|---|--:|
| `decoder` | 0.988, 1.038, 1.022, 0.981 | 1.005 |
| `gqa_lm` | 1.049, 1.091, 1.038, 0.961 | 1.04 |
| `moe` | 1.025, 0.985, 0.998 | 0.998 |
| `vit` | 1.029, 1.002, 1.013 | 1.013 |

Two more runs of the first two rows, each the first in its checkout, were cut off by the harness's limit of 130 s before they printed anything.
The others took 100 s. `gqa_lm` needed a cap of 0.9 times
its original's unconstrained peak, because with more room the planner fits it as written, by splitting its activations further.

## Finding the backward pass

It used to be whatever had "transpose" in its name stack. A scope of that name, or the same equations with no name stack, as another
front end would give them, got no recomputation and a plan 2.3 times as slow. JAX's marker is now recognised by its type, and what
nobody declares is inferred (`ir/phases.py`). The three versions of that job are now predicted at 0.76, 0.76 and 0.75 s.

Three signs were considered, and only the last was built.

- **The peak of live bytes.** Every program has one, and with heavy weights it lies in the optimizer.
- **Matmuls with the shapes of another's gradients.** Attention, tied embeddings and Newton-Schulz steps all have such pairs.
- **Nested waits, and weights that are read again.** A U-Net has the first without the second, and a recurrence the second without the first.

The first version found the ends of the pass only to within a layer. We thought that harmless. But rerolling matches only operations of
one phase, so it lost 2 of 12 layers. The ends are now moved out of any repeating code. A backward pass with fewer than six nested
waits, about three layers, is not found. Tiling and microbatches do not need it.

## Branches, blocks and two levels

- **A `cond`.** Attention under stochastic depth was refused, because its scores were results of one `cond` and operands of another,
  and a loop cannot span two. The backward branch now recomputes them, and that job fits in 23.2 GB, against 23.6 without the `cond`.
  This saves little by itself, so a search that wants progress from each move might never take it. The proposer of tiling offers both together.
- **Blocks of layers.** The inner forward and backward scans are in different regions, so they were no pair until the outer pair had been
  recomputed, and each layer ran three times. Pairs are now followed through the outer stacks: 2,869 s predicted, against 2,864 s by hand.
- **Two levels.** Strip-mining both scans makes an outer pair, which the existing pass recomputes. So there is no second mechanism. Layers
  that the group does not divide are peeled off. Padding them, as stages do, would copy the weights just the same, and add arithmetic.

These are 64 layers of `tanh(x @ w)` on two virtual devices. Times are for three alternating runs on a busy machine, over the step as written.

| | Least memory | Arithmetic | Time | Time with 67 layers |
|---|--:|--:|---|---|
| As written | 419 MB | 1.00 | 1 | 1 |
| Each layer recomputed | 151 MB | 1.33 | 0.67, 0.48, 0.67 | 0.72, 0.67, 0.70 |
| Groups of 4 recomputed | 80 MB | 1.33 | 0.89, 0.59, 0.83 | 0.83, 0.84, 0.82 |
| Each layer, and then groups of 8 | 55 MB | 1.67 | 0.79, 0.51, 0.77 | 0.66, 0.82, 0.82 |

We had expected two levels always to cost a second recomputation. Where a layer's activations are only a few times its input, groups
alone hold half as much as layers alone, for the same arithmetic. So both are offered. All were faster than the step as written, probably
because this small layer is bound by memory traffic. The predicted time does not show that.

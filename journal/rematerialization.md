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

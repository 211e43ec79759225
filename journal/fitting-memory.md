# Fitting the cap, and spending what is left

## The problem

With no cap, the fastest plan for the main model gathers every weight once and keeps it: 72.1 GB sent, about 50 GB held.
The smallest needs 14 GB and gathers everything twice. The cap of 32 GB lies between, and each gigabyte held saves about
one sent.

## Rent, then refit

Memory gets a price at the ticks that are over budget, rising until a plan fits. That alone finds only the corners. The
first run went 50.0 GB, then 14.3 GB five times running, because every weight is the same bargain and all flip together.

| What fills the room that is left | 64x8 | 128x4 | 256x2 | 512x1 |
|---|--:|--:|--:|--:|
| Pieces of a re-solve at lower rent, from the best fitting plan (3f73d3f) | 79.0 GB | 83.4 | 80.5 | 76.6 |
| A shortlist of four plans, fitting or not, with their products' splits frozen (e92dbe2) | 76.5 | 76.5 | 76.5 | 76.6 |

The first lost because a free re-solve changes the whole plan at once, which is one indivisible piece that does not fit.
With the products frozen, only the choices of what to hold remain, and those are independent, so a greedy knapsack works.

## The estimate is not the certificate

The planner's estimate counts blocks over their lifetimes and guesses what XLA fuses. It ranged from 9% above the built
executable's bound to 13% below it on the decoder's sizes. The first budget is 85% of the cap. Only the built executable
decides; if it is over, the budget is corrected by the measured ratio and the planner is asked again.

## Not recomputing

`jax.checkpoint` costs the decoder a fifth of its arithmetic, and on "small" 4x4 the cap has room for every product.

1. Trace again with JAX's `dots_saveable` policy patched in. It is ten lines, but all or nothing, it patches a private
   name, and the program's hash would depend on the cap. Not built.
2. Find the recomputations in our own graph, by value numbering through barriers and through what one scan stacks and
   another unstacks (`planner/reuse.py`), and keep the best bargains that fit.

We chose the second. On "small" 4x4 it keeps 50 MB a device, and predicted time falls from 0.96 s to 0.82 s. Without a cap
the user's checkpoints stand as written, since nothing then says how much memory matters.

**A wrong turn.** At first any room under the cap counted as spare. On the unrolled full-size decoder the planner then kept
3 GB of products in place of gathered weights: 1% faster by our CPU's figures, but 83.3 GB sent against the scanned model's
76.5, and a second search. On an accelerator, whose arithmetic is far cheaper, that would be the wrong way round. Now only
what the unconstrained plan leaves is spare.

## The rent that was never tried

The unrolled decoder came out at 85 to 87 GB against the scanned one's 76.5. We first blamed the moves, and made part swaps
aim at the costliest disagreements; that removed some pointless permutes and not the gap. The cause was the first rent, which
was a share of the *step's* time. At full size that is 13 s for a gigabyte, and the best plan is the cheapest only between
about 0.45 and 1. The first rent is now a share of the time spent communicating. That alone lost the good plan on two of the
scanned model's four meshes (92 and 87 GB), where the high rent had been finding it by luck. With twice the fresh starts and
one deliberately high rent, all four meshes and the unrolled model (64x8, 128x4) send 76.4 to 76.6 GB, for about 1.4 times
the search's CPU time.

# How layouts are chosen

The fresh starts described here have since given way to a relaxation: see [one-search.md](one-search.md).

## The problem

Propagation alone decides conflicts by arrival order. On our own cost model, the better of two propagation seeds was
this far from the best plan that we found, in predicted step time:

| decoder small 4x4 | decoder deep 64x8 | decoder full 64x8 | moe full | gqa_lm full | vit small | unet small |
|--:|--:|--:|--:|--:|--:|--:|
| 1.20 | 1.71 | 1.05 | 1.35 | 1.21 | 1.38 | 1.07 |

("full" is mostly arithmetic, so its 5% is several times its whole communication.)

## What we built

Every operation, loop carry and state leaf is a *site* with one strategy; every use of a value is an *edge* that costs a
reshard. A move frees one thing at all sites at once, usually what one prime part is used for, which leaves each site
about six choices. That is solved by variable elimination. Descents start from the propagation seeds and from nothing,
and are then fused.

- **Tables that would be too large.** The research notes froze high-degree sites. We split the table instead
  (mini-buckets, with cost shifted between the pieces so that they agree), because a frozen site blocks exactly the chain
  of changes that a move exists to find. The result may be inexact, so each connected group of changes is kept only if
  it helps.
- **C++ and not NumPy.** A move prices about 50,000 pairs of layouts, and a plan takes about a thousand moves. Python
  states the problem and `native/search/` solves it. The cost model lives there once, and routes call into it.
- **No special cases.** Keeping a gathered weight, hoisting it out of a loop and sharing it between three products are
  all the layout of a `share` operation (`planner/sharing.py`). Deferring a sum is one more slot in a linear operation's
  strategy. Sharded optimizer updates fall out of charging for the bytes that each device touches.

## How much effort

Predicted time relative to the best of all columns, and CPU seconds (first version, 0aa5235):

| | seeds only | + 2 fresh starts | + 8 | + 32 |
|---|--:|--:|--:|--:|
| decoder small | 1.006 (0.9 s) | 1.007 (1.0) | 1.001 (4.0) | 1.001 (17.8) |
| decoder full | 1.002, 96.9 GB (1.2) | 1.000, 72.1 GB (2.4) | 1.000 (6.7) | 1.000 (25.0) |
| gqa_lm full | 1.003, 121 GB (2.5) | 1.002, 109 GB (3.1) | 1.001, 93 GB (11.4) | 1.000, 85 GB (38.3) |
| vit small | 1.025 (0.9) | 1.019 (1.2) | 1.000 (5.4) | 1.000 (18.3) |

Eight fresh starts is the default; they run in parallel and the result does not depend on the number of threads.

**A wrong guess.** We read gqa_lm's row as needing more starts. It was the stopping rule: a descent ended when a sweep
gained under 0.01% of the *step*, and at full size that is more than a gigabyte of traffic. Measured against the time
spent communicating, the seeds alone reach 85 GB in 1.1 s. The same commit (2d8c797) took a move's tables from one arena
(malloc was a fifth of the profile) and dropped the deferred-sum slots that no partial result can reach. Eight starts then
took 2.5 to 9.5 CPU seconds on these models, down from 4.0 to 14.4.

## Against an exact solver

`tests/planner/exact.py` enumerates every strategy in every order and gives the lot to HiGHS. On graphs of 20 to 33
sites, the search found the optimum in all 12 cases without a cap (2x2, 5x3, and 4x2 with two kinds of link). Under binding
caps it was exact in 4 of 6 and within 0.95% in the others. HiGHS took up to 115 s on three parts; the main model has
1,200 sites and nine.

## Repeated layers

Above 3,000 sites, those that look the same for eight edges around are tied together. The unrolled 48-layer decoder
sends 76.4 GB against the scanned one's 76.5 ([at first it was worse](fitting-memory.md)). Smaller graphs are not tied, since that only removes choices.

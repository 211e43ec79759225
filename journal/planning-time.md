# Planning that a researcher can wait for

## The problem

The 18B decoder took 10.2 s to plan on an idle machine, its unrolled twin about a minute, and library models one to five minutes.
Automatic rewrites make it worse, because each variant of the graph is another problem to solve.

## What we tried

| Change | Effect | |
|---|---|---|
| Never solve a variant whose [lower bound](rematerialization.md) is over the budget | one search fewer for a step without checkpoints | kept |
| Nodes of one kind share their tables of strategies and costs in the solver | 3.15 to 1.59 CPU seconds a solve | kept |
| Several prices of memory at once, instead of one after another | two rounds of solves instead of five or more | kept |
| The report no longer searches for each reshard's next best alternative | that search runs only when the explanation is asked for | kept |
| Solutions are cached under a key that leaves out constants | a new learning rate needs no search | kept |
| Merging chains of elementwise nodes before the search | | not built |

We expected the solver's time to be in its dynamic programming. The profile showed hash lookups: every node had its own cache of
costs, although a transformer has few kinds of node.

## Parallel prices cost quality twice

The first ladder tried 0.5, 1, 2, 4 and 16 times the rise in price together, and did not refine. The "deep" decoder's predicted step
went from 0.5376 to 0.558 s. With a second round between the last price that was too low and the first that was enough, two meshes
gave 0.5407 and 0.5328 s, against 0.5376 and 0.5372 s for sequential bisection.

The second loss was less obvious. The 18B decoder sent 78.5 GB instead of 76.5. The sequential search had a side effect that nobody had
designed: a small price led out of a local optimum of the unpriced solution, and every later solve started from that better point.
The ladder started all its solves from the unpriced one. The difference was six light nodes. Each round now starts from the fastest
solution so far, which restores 76.5 GB. Our first guess, that the greedy filling was at fault, changed nothing.

## Where it stands

On an idle machine, from an empty cache, in three runs:

| 64x8, 32 GB | Before | After | Target |
|---|--:|--:|--:|
| decoder | 10.2 s | 7.5 s (7.4 to 9.4) | 6 s, **missed** |
| the same without its checkpoint | refused | 8.1 s | 6 s, **missed** |

What is left is spread over importing JAX, tracing, the search and XLA's compile, which gives the certified memory. Merging
elementwise nodes is what we would try next.

## A mesh of 63x8

On 63x8 the decoder sends 182 GB, against 76.5 GB on 64x8, and its predicted step is 2.8% longer. That is the planner's choice and not
a failure of the search. A batch of 1,024 rows does not divide over 504 devices. Plain FSDP would give each device three rows where the
mean is 2.03, and so do 48% more arithmetic. Splitting the sequence too keeps the arithmetic even, and pays for it in bytes. We did
not repeat this measurement on MaxText.

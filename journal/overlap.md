# Overlapping transfers with arithmetic

On four machines, decoder "small" sends 211 MB out of each machine in a step. At the 184 MB/s that calibration measured
that is 1.15 s, beside about half a second of arithmetic, and the two took turns.

Reshards of whole stacks have since become [streams](streams.md). The pipeline below remains for loops with slow reshards of their own.

## The traffic was not where we expected

The plan was to prefetch each layer's gather during the layer before. But with memory to spare, the planner gathers the
whole stack of weights once before the forward scan, and reduces the whole stack of gradients after the backward one.
That saves a second gather, and leaves nothing in the loops to prefetch.

| option | verdict |
|---|---|
| cut each scan into a few shorter ones | multiplies the code that XLA must compile; not built |
| let the loop read a stack that is still arriving | XLA may copy what a loop holds, and we could not tell; not built |
| move the stack's reshard into the scan, and run it one trip ahead or behind | built |

The forward scan now also writes out the gathered stack for the backward one, so the bytes are unchanged. No transfer is
in flight between trips: each begins at the top of a trip and is finished at the bottom. The last trip has nothing to
prefetch and the first has no gradients yet, so a collective takes a flag that skips it. Peeling those trips would have
tripled the loop's code, and sending anyway would add an eighth to the bytes of eight layers.

Straight-line code has a pass of its own, for unrolled models and for the output layer. It is tested, but was not timed alone.

Background transfers have their own connections. On shared ones, a collective inside a machine could queue behind a slow one.

## Result

Four machines of 4 cores, 4x4, three alternating runs, median seconds a step (JAX: 5 steps; Meshcut: 9):

| | runs | median | worst step | peak_bytes |
|---|---|--:|--:|--:|
| JAX, one-line expert style | 5.25, 7.62, 5.99 | 5.99 | 8.31 | |
| Meshcut without overlap | 2.09, 1.91, 1.75 | 1.91 | 2.22 | 174 MiB |
| Meshcut | 1.36, 1.63, 1.50 | 1.50 | 2.48 | 165 MiB |

Overlap gains 1.27 times, and the step is 4.0 times as fast as JAX's and 1.3 times the link's bound. The state digest is
the same with and without. Memory fell, because the stack of unreduced gradients no longer exists. The links vary a
great deal: an earlier run without overlap took 1.51 s, and another pair took 2.06 and 1.32 s.

It costs about 550 lines and a thread. It does nothing for "deep" at 512 workers with the default figures: a layer there
computes for 1 to 4 ms, less than the round trips that sending layers one by one would add. That is the model's
judgement, and we did not measure the alternative.

## Calibration, and a wrong placement

`meshcut calibrate` runs an ordinary job whose steps take turns at products, memory and gathers, and solves the planner's
own model for the links. So it needs no protocol of its own, and measures what jobs really get. On the four machines it
took 8 s, and found 46 MB/s a worker, 0.6 ms, and 110 GFLOP/s.

With those figures the step got slower: 2.08, 2.26 and 2.93 s, against 1.55 predicted. The planner had packed `data` into
machines instead of `model`. Both send about 210 MB out of a machine, but this plan sends activations, which cannot
overlap, and mostly to one other machine at a time. We first made the choice of placement count overlap, and it chose the
same: the quick search that compares placements was itself out by 15%. Another placement must now win by 20%. That
restores the first placement, for which the prediction is 1.37 s; we did not run it again with the calibrated links.
The search still does not know that weights can overlap and activations cannot.

# Loops over pieces, and exact microbatches

## The problem

After [recomputation](rematerialization.md), three kinds of job still did not fit 32 GB on 64x8. The decoder with sequences of 32,768
needed at least 70.6 GB, Hugging Face's Llama 70B 43.4 GB, and MaxText's 70B and its 8B at 32,768 were refused at 37.1 and 104 GB. In
each, the peak was attention's scores in one layer, which no choice of what to save can shrink.

## What we built

A trip of a loop is treated as a device. A factor that devices can split without communicating can be split over trips, and the rule's
own `lower` writes the trip's code. One analysis (`passes/pieces/split.py`) spreads a cut and counts the loops that it needs. Seeded at a
large array and kept near it, that is blockwise attention or a chunked loss. Seeded at the batch and let loose, it is microbatching.

| 64x8, 32 GB, no checkpoint added | Before | Bound, GB | Sent, GB |
|---|--:|--:|--:|
| decoder, 128 sequences of 32,768 | refused | 28.1 | 114 |
| decoder, 32 sequences of 131,072 | not tried | 30.9 | 290 |
| MaxText 70B | refused | 26.8 | 294 |
| MaxText 8B at 32,768 | refused | 26.7 | 40.5 |
| Hugging Face Llama 70B | refused | 25.0 | 305 |

On two real workers, a job with 2,048 positions went from a bound of 209 MB to 16 MB. In three alternating runs on a busy machine its step
took 0.36, 1.21 and 0.58 times as long, though it also recomputes. The noise allows no more than "the loop is not expensive".

## Which dimension

These are solved plans for the decoder at 32,768, with the same trips along each dimension of the scores:

| Dimension | Estimate, GB | Sent, GB | Predicted, s |
|---|--:|--:|--:|
| sequences (128) | 27.0 | 167 | 25,637 |
| heads (40) | 26.7 | 139 | 25,609 |
| **queries (32,768)** | 22.9 | 114 | 25,615 |
| keys (32,768) | 26.7 | 139 | 32,668 |

Keys need a pass for the maximum and one for the sum, which shows up as repeated arithmetic without any solving. Among the rest, the longest
dimension leaves the mesh most to split. We had meant to read from a solved plan which dimension it leaves whole. But a variant that cannot
fit is never solved, and this rule picks the same one for nothing.

## Interleaved pieces

Trip `t` gets positions `t`, `t + T` and so on. Each device then holds an equal part of every piece, whatever the mesh splits. We expected that
to matter most for microbatches, and it did not: two contiguous ones sent 98.5 GB against 98.4, since only token numbers are sliced. We kept it
because it makes a loop along a split dimension free of traffic, and because a cut can then pass through a reshape that merges its dimension
into the middle of another. The price is that a piece has positions but no start, so a rule that asks for a start is not cut.

## Rounding before sending

Gradients accumulate in float32. A narrowing cast does not let a partial sum through, so the all-reduce after the loop would be in float32. The
cast that ends a loop has its own rule, `round_terms`, which does. With two microbatches of the decoder and no cap, that sends 66.5 GB in place
of 93.5. Under 32 GB there is no room for unreduced accumulators, and it hardly matters: 98.4 against 100.5, and 78.5 with no microbatches.

## What went wrong

- **The fuzzer found wrong answers in its first few hundred cases.** `ragged_dot` works out its groups from the device's number, which we had
  replaced by the trip's. Forbidding `start` was not enough. Now the device's number is a separate traced argument, and a rule that reads it is
  not cut. Scatter-add only needs to know who counts the old table, and asks `is_first`.
- **The fuzzer also found a compile that never ended.** The analysis followed each array through a barrier by itself, but a barrier that no cut
  reached was kept in one piece. It could then both feed a loop and wait for it. Such barriers and scans are now taken apart too.
- **Refusing empty arrays looked harmless.** `associative_scan` makes empty slices, so the state-space example took 5 passes and 2.7 times the
  arithmetic. It now takes one pass.
- **Weights that a scan shares had a gradient for each iteration,** because their sums closed inside the scan. Two microbatches gave the LSTM 1.89
  times the memory, and the example that accumulates by hand 1.45. Letting terms flow through linear operations into the carry gives 0.85 and 0.98.
- **The causal mask stayed whole.** JAX hoists it out of the layers, and it is 1 GB at 32,768 and 17 GB at 131,072. Loops now make their own piece
  of it. Before that, and before some changes to the solver, the first row above was 30.9 GB and 122 GB sent.
- **Microbatches on top of loops saved nothing** when both cut the same dimension. The search now takes the loops off, adds microbatches, and
  chooses loops again.
- **Loops look free, so the search tried them before recomputation.** With the saved activations still filling the budget, it then chose 64 trips
  where 8 would do. Loops that cannot suffice now wait their turn.
- **Following light operations from a matmul's result** would lead along the residual stream, through every unrolled layer. So only the results of
  light operations, such as a softmax's sums, may pull further work into a loop.

## How far it is fuzzed

`--mode rewritten` applies up to three random rewrites, with uneven trips and poisoned padding, and interprets the graph on one device. It has
passed 9,637 rewritings of 1,270 programs, which is short of the 20,000 that we aimed for: each costs about 0.3 CPU seconds, and the machine was
shared. 100 more ran on real workers. Random strategies after random rewrites (`--mode rewritten_forced`) have had little more than the suite's share.

## What is left

- `KeepActivations` does not see through a loop, so attention's output is always recomputed. At 32,768 that is a large share of the step.
- A loop does not skip pieces that a causal mask hides, and there is no online softmax.
- A cut does not enter a `cond` or a `while`, though a loop can be made inside either.

## Through branches and `while` loops

A `cond` or a `while` in a scanned layer used to forbid microbatches, since it needed the whole batch. Both are now opened as scans are.
What decides whether an operation runs, an index or a test, counts as one more operand that is needed whole. The existing levels then do the
rest: a branch on the batch's mean waits for an earlier pass.

- A reduction inside a branch leaves as one more result, and the other branches return zeros. Letting the branches share one accumulator
  would save memory when several have weights. It could also add a whole pass, if one branch's result depends on another reduction, so we did not.
- A `while` cannot stack a value from each iteration. One that would have to is sealed, and runs on whole arrays. The first version stopped
  the tiling there, and so refused a step that began with such a loop. It now goes on from the loop's results.
- An independent review found a wrong answer here. Two passes each kept their own carries of one `while`, and the repair that lets one copy of
  a loop give way to another paired their results by position. Our own attack had missed it. Such a loop is now sealed, and the repair
  refuses copies whose carries differ.
- In a pipeline, stages may disagree on an index, so they run all branches and select. A `while` is still refused there: an idle stage
  holds arbitrary values, on which it might never end.

**The wrong line.** A refusal named the first value whose level overflowed, which could be a token count far from the loop. It now follows
the uses that raised each level until they come round, as Bellman-Ford finds a negative cycle.

**Dropout.** Halving the attention scores seemed to raise the memory from 23.4 to 33.2 GB. The guess was that Threefry's rounds had been
written out. They had not. It was the 64-bit positions of an array of more than 2^32 elements, whose long multiplication ran at the full
size. It now runs on vectors, and the estimate is 13.9 GB.

**An attack.** Random nests of `switch`, `while`, scans, checkpoints, dropout, routers and maxima were run under random rewrites on a
mesh, most with every copy of a float disturbed. Many deep nests were chaotic, and wrong with no rewrite too, so those were screened out.
One real disagreement remained: the disturbing mode took the write to a pipeline's queue for an addition, and so lost a maximum's gradient.
The rewrite was right, and the table of what rounds was corrected.

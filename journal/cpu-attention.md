# The CPU kernel for attention

**The problem.** With sequences of 2,048, a profile put 1.3 s of a 4.5 s step in loops over attention's scores, and an estimated 0.76 s in its matmuls.
The kernel had to remove that, and still give the same bits on every instruction set, with or without the spare thread.

## Choices (5e0fa6f9)

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a vector runs along | The queries. Each has a lane, so a row's maximum and sum never cross lanes | The keys: a sum across lanes depends on the vector's width |
| The matmuls | The contraction's tile, on packed blocks of 64 by 64 | Calling the contraction, which would pack both operands again for each block |
| Gradients on two threads | Rounds along the diagonals of a grid of 512 queries by 512 keys, so no two tasks share a result | Separate passes for queries and keys take seven matmuls in place of five. Whole heads are too long to lend to another core |
| What to skip | A block whose scores are bounded 100 below its rows' maxima, if the head's arrays are finite | Every masked block: that is wrong for a row with no allowed key, for a mild fill, and for a NaN behind the mask |

The bound covers a bias too, so an additive mask that arrives as data is skipped like any other. It costs a scan of each head, which was 0.6% of
the samples in a step with sequences of 128.

## Speed

This is causal attention on one core, whose peaks are 211 GFLOP/s in float32 and 397 in bfloat16. Each time is the best of 15, and rates count the blocks that are visited.

| Batch, length, heads, size | Type | Forward, ms | GFLOP/s | Backward, ms | GFLOP/s |
|---|---|--:|--:|--:|--:|
| 1, 2,048, 4, 64 | float32 | 14.8 | 150 | 39.4 | 141 |
| | bfloat16 | 8.9 | 249 | 23.4 | 237 |
| 1, 2,048, 4 in one group, 128 | float32 | 25.1 | 176 | 66.4 | 167 |
| | bfloat16 | 14.6 | 304 | 40.5 | 274 |
| 8, 128, 4, 64 | float32 | 0.92 | 109 | 2.63 | 96 |
| 8, 64, 8, 32 | float32 | 0.38 | 89 | 1.69 | 50 |

In the long step, attention now takes 446 ms of a worker's time, and the step fell from 4.11 to 2.42 s (one run of each).
Short sequences reach only a quarter to a half of the peak. They are 3% of their step, so we left them.

## What went wrong

- The first version compiled all 24 shapes of tile for each of its products, and one file took 108 s. Four shapes take 14 s, and compute a few sums that nobody reads.
- It assumed that the heads of a group number their keys alike. A test that broadcasts masks at random gave wrong answers, and such masks now take the loop of plain operations.
- The operation gained a biased fill after the kernel was written, and the kernel ignored it until 5b2e8103.

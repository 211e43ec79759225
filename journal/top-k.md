# `top_k` over a split dimension with many rows

**The problem.** Each device finds its best k candidates for every row, and these must be merged. Groups of four did that
by all-gathers, in stages. On 512 devices each then sent 13 times its own candidates, and all of them computed the same result.

**Options.**

| Option | Each device sends | Why not, or why |
|---|---|---|
| Stages of all-gathers (before) | 13 sets of candidates | The only choice for one row. |
| Move the split to the rows first | its whole block | The planner could already choose this, and does when k is near the block's length. |
| Decompose into a reshape, two `top_k`s and a gather | 1 set | Not built: the graph would have to know the number of shards before the planner has chosen it. |
| A second factor, which splits the operand's axis and the result's rows | 1 set | Kept. It is one more all-to-all in the same rule, and the planner may mix it with stages. |

**Measured** from plans on 512 devices, in sets of candidates (rows x k x 8 bytes):

| Scores | k | Before | After |
|---|--:|--:|--:|
| 4,096 x 4M | 64 | 13.0 | 1.05 |
| 64 x 1,024 x 1M | 8 | 13.0 | 1.00 |
| 65,536 x 131,072 | 8 | 13.0 | 1.05 |
| 8 x 64M | 1,024 | 13.0 | 2.00 |

The result is now split by rows, so a user who needs all of it on every device adds about one more set.

**A known flaw.** A factor is priced by its own number of shards alone. When both factors are split, the all-to-all is
priced too low, which is why the planner takes a few stages (1.05) where it needs none.

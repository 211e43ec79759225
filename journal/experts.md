# Dropless mixtures of experts

Every figure for H100s is an estimate, and nothing ran on a GPU. Planning times are single runs on three cores that other work shared.

## The problem

The four dropless jobs of `benchmarks/large` had no certified plan after 330 s, and the two estimates that we read were 11 and 16 times their arithmetic.
There were two causes. The sort over the batch sent every row across the mesh twice, and ruled out microbatches. And XLA lowers `ragged_dot` for GPUs
as every row times every expert: once the sort was gone, a plan that was estimated at 53 GB needed 383.

## Taking the sort out

| Option | Verdict |
|---|---|
| Sort within chunks, such as sequences | Not built. The number of chunks would have to suit the mesh and the microbatches before either is chosen, and a sequence has only 256 rows for each of 128 experts. |
| Match the whole layer and its gradient, and give it one custom kernel | Not built. It needs a case for each activation, bias and way of combining. |
| **Prove that no result depends on the order, and then leave the rows in place** | Each value keeps its type, so the rewrite only replaces the sort's results by its operands. That needs no change to any scan or checkpoint. |

The proof tracks powers of the permutation, so `argsort` of an `argsort`, an inverse by scatter and MaxText's style of custom gradient need no cases. The indices cannot be
evaluated, since the 235B has 134 million, so bounds show that `order // k` is one plain division. The sizes are shown to be a sum over the keys of one function,
which is then evaluated on every expert's number. Transformers' Mixtral, Qwen3, OLMoE, DeepSeek-V3 and GPT-OSS lose their sorts unchanged.

## From single matmuls to blocks

| `dropless-235b`, on 1,024 H100s | step, s | over 3.24 s of arithmetic | peak, GB |
|---|--:|--:|--:|
| as written | 53 | 16 | no plan |
| each routed matmul sorts for itself, with XLA's `ragged_dot`, and is priced as a plain matmul (16617fd1) | 11.36 | 3.5 | 383 |
| blocks with all-to-alls and slots, with their padding and their passes through memory priced | 12.47 | 3.85 | 78.9 |
| the same, forced into 2 or 8 stages | 15.4, 16.1 | 4.8, 5.0 | not built |

The middle row was never attainable: its price left out the grouping. An all-to-all for each matmul would have sent as much as gathering the weights does, about 15 GB a layer.
So the matmuls are joined, but only after all rewrites. Microbatches, recomputation and the rules on decisions therefore see plain operations, and a
backward block takes in its own recomputation.

**For GPUs we wanted a Triton kernel with the gather fused in, as in ScatterMoE.** JAX 0.12 has removed Pallas's Triton backend, and no GPU was at hand to test any kernel.
A plain loop over tiles would read an expert's matrices, and add to their float32 gradients, for every 256 rows, which we put at three to four times the matmuls.
Slots for 5/4 of an even load cost a quarter more arithmetic, and leave the loop only the excess.

## Why 3 times the arithmetic is missed

`dropless-47b` and `dropless-141b` are at 2.70 and 2.58. The two jobs with 128 small experts and 8 choices are at 3.99 and 3.85. This is the timeline of the 235B, whose target is 9.72 s:

| | s |
|---|--:|
| the experts' matmuls at the target's 600 TFLOP/s: 2.33 as written, 0.78 recomputed, 0.78 of empty slots | 3.88 |
| the blocks' passes through memory | 1.79 |
| attention, the other matmuls and the rest | 3.50 |
| the all-to-alls of the backward block, which nothing overlaps | 1.31 |
| what 6.5 s of gathers and reduce-scatters between machines still cost | 1.99 |

So the step would be at 2.8 with free links. The roofline over XLA's compiled kernels gives 8.40 s at its higher rates, of which 4.46 is matmuls, 0.93 attention and 3.01 the rest.
It counts each loop over tiles and rounds once. About 0.5 s of the rest is checksums, which the timeline does not price.

Three things would close most of the gap, and none is built. A grouped kernel would save the empty slots and about half of the passes. The all-to-alls could overlap the next round's matmuls.
And the last matmul is recomputed only for the gates' gradient, which could be had from the hidden layer instead, with other rounding.

## On CPUs

These are for `dropless_moe` "small", before and after. The steps are medians of real runs, three of each in turns on a busy machine, with the same last loss.
The new side also has the other changes of its day, among them a faster sort.

| | before | after |
|---|--:|--:|
| step on 3 workers, s | 0.409, 0.455, 0.451 | 0.367, 0.365, 0.378 |
| on 4x4: MB sent by a device; collectives | 56; 241 | 41; 105 |
| on 4x4: the smallest cap that fits, MB | 41.4 | 31.0 |
| on four machines of four: predicted step, s; peak, MB; MB that leave a machine | 0.379; 183; 21 | 0.368; 111; **30** |

## What went wrong

- Transformers' source combines the experts' results in chunks of 256 MiB, which would cut across devices and microbatches. We wrote a pass to merge them, and then found that it skips
  the chunks when it is traced. The pass was never committed.
- New operations were placed just before their first user. A weight's gradient thereby moved to the optimizer, and rerolling gave it a loop of its own.
  Transformers' Mixtral 8x7B on 256 H100s was estimated at 4.00 s in 69 GB. It is now at 2.75 s in 28.
- An operation such as `order == arange` keeps the true sort, but the analysis of integers still took the order to be the identity there. We found that by reading, not by a test.
- `tests/fuzz/experts.py` draws spellings under random rewrites and strategies, and also changes one integer operand of a graph at random. None of 258 seeds gave a wrong answer.
  One was left alone needlessly, because its saved mask had been packed along the rows. That is not fixed.

## What an independent review found

It ran 119 further spellings and near misses of a mixture, with and without gradients, and 17 losses over a large vocabulary. It found one wrong answer and three false refusals, which are mended.

- `h.at[rows].add(...)` on the sorted rows was routed, and gave a wrong answer. The proof read "the rows never meet" from the scatter's rule, and took that for "the rows are treated alike".
  But the indices name rows by their places. The pass that delays a slice asked the same question, so `dims_sharing` now answers it for both.
- Microbatches had to divide the batch if a scanned layer flattened its tokens, as every mixture does. A tile could be padded by one position, but not by one example's run of rows.
- A loss written as `x[arange(n), labels]` held its logits, and needed 19 to 31 MB where `take_along_axis` fitted in 8. `LookUpByRow` drops the indices that only count. It is a rewrite
  that is offered with tiling, and no clean-up of every graph, so that stored plans keep their fingerprints.
- Under stages, a checkpointed mixture with a ReLU and a bias for each expert was refused with an internal message. The zeros of the ReLU's gradient, which have no stage, had joined the block before their reader's.

One loss is still refused under that cap: it adds to the shifted logits at a list of positions, `z[:, 1:].at[:, rows, columns].add(...)`.

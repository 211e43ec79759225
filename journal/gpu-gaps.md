# What is left between the GPU plans and their targets

**Every time here is an estimate for H100s, and nothing ran on a GPU.** We asked for one six times, and got none. No rate was changed.
A *floor* is the roofline of `benchmarks/gpu_floors.py` over the compiled kernels, with communication free. Compiles are deterministic, so each figure is from one run.

| Target | Aim | Before | Now | What stands in the way |
|---|--:|--:|--:|---|
| 1B's floor over tuned JAX's | 1.1 | 0.94 | **0.94** | |
| Llama 8B's | 1.1 | 1.06 | **1.06** | |
| 18B's | 1.0 | 1.05 | 1.05 | [Checksums and ordered sums](#the-18b-step) |
| The mixture's | 1.1 | 1.92 | 1.72 | [Its plan is a pipeline](#the-mixture) |
| gpt-oss over its arithmetic | 2.6 | 5.31 | 4.28 | [The links](#the-experts-biases) |
| Qwen 30B | 2.6 | 3.72 | not planned again | [The kernels alone are at 2.6](own-order.md#what-stands-in-the-way) |
| Mamba | 2.5 | 3.17 | 3.17 | [No fused kernel](#mamba) |
| Dense | 1.7 | 1.76 to 1.93 | not planned again | [1.72 with no waits at all](planning-waits.md#what-is-left-of-a-dense-step) |
| Float8 through torchao | 1.3 | 1.48 | not planned again | [Half is not the model's arithmetic](#float8) |
| Published models planned within 180 s | 13 | 6 | not timed again | [XLA's 0.8 ms an operation](planning-waits.md#what-lost-or-was-not-tried) |

The published models' ratios are of the longer of the timeline and the replay.

## The experts' biases

gpt-oss adds `bias[expert]` to each row after each matmul. That lookup stayed outside the expert block, so its rows travelled to the experts, and their gradients back.
`RouteBiases` makes it a routed matmul of depth one, which every other pass already understands. The block computes it element by element, so it needs no kernel and rounds nothing.
It is a rewrite of its own, so a stored plan goes without it, and keeps its bits.

| `gpt-oss-120b` on 256 devices | Before | After |
|---|--:|--:|
| Sent by a device, GB | 402 | 224 |
| The timeline, s | 3.53 | 3.06 |
| Its ratio, and the replay's | 4.94, 5.31 | 4.28, 4.04 |
| The floor, s | 1.95 | 1.74 |
| The first build's estimate and its true size, GB | 64.1, 72.0 | 63.6, 60.9 |

The first column's traffic and replay are [the earlier entry's](own-order.md), and the second's floor is from before the three mends below. The floor alone is 2.4 times the arithmetic, so the aim would need nearly every wait hidden, and the forward pass is bound by its gathers.
The memory that was freed now buys a second build, so the wait for this plan is no shorter.

Three things went wrong on the way:

- **A lookup that is widened before its addition** was routed, but the block did not take the cast, and returned one more array. Such a lookup is now left alone.
- **A lookup depends on no rows,** so it joined the first block even where its matmul was in the second. It now goes with its reader.
- **A lookup can be a block by itself,** and then no rows entered it, which crashed the lowering. The unit tests and the fuzzer of experts had passed. `meshcut check` on a small gpt-oss found it.

## The mixture

The floor counts a pipeline's idle ticks as work, and its saved traffic as nothing. So part of the ratio is the measure's, and part was waste.

| Plan | Matmuls and attention, s | The rest | Floor | With its waits |
|---|--:|--:|--:|--:|
| Tuned JAX | 0.062 | 0.028 | 0.090 | 0.299 |
| `--stages 1` | 0.061 | 0.073 | 0.134 | 0.316 |
| The pipeline, before | 0.078 | 0.095 | 0.173 | 0.249 |
| `row + select(is_busy, term, -0.0)` | 0.078 | 0.086 | 0.164 | 0.240 |
| A barrier on the term | 0.078 | 0.086 | 0.164 | 0.240 |
| **Barriers on the term, its row's number and `is_busy`** | 0.078 | 0.077 | **0.155** | **0.231** |

In each tick a stage adds a float32 gradient to one row of a stack. XLA gave that addition to cuBLAS, for which it sliced the row, copied it, and then wrote it back.
The two designs that lost are whole as the table gives them. Both kept the addition from cuBLAS, but XLA still stored the row in between. It updates in place only once the row's number is opaque too.

What remains is real. Seven of the 31 ticks are idle, which is the 0.016 s of matmuls. Each tick also adds to all of a layer's gradients, and slices its weights. For the experts' matrices those take 11 and 8 ms.
The search is right to prefer this plan, whose step is 27% shorter than that of its best without stages. [A plan like the expert's](own-order.md#what-stands-in-the-way) is better still by the replay, but the planner's unmeasured latency of an all-to-all rules it out.

## The 18B step

It is 83 ms over tuned JAX. The kernels that compute a checksum take 87 ms, with the ordered float32 sums that are fused into them, and packing messages takes 19.
JAX has none of those, so only checksums inside NCCL's own kernels would reach 1.0. With both sides' waits the ratio is 0.97.

## Mamba

Its floor is 5.99 s, or 2.97 times its arithmetic, so no order of collectives reaches 2.5. Matmuls take 2.89 s, and other kernels 3.09. Those move the chunked scan's float32 arrays through memory, and the three
that write its blocks of 256 by 256 take 0.61 s. That needs a fused kernel for the scan, which we did not begin without a GPU to try it on.

## Float8

At the planner's prices the 70B's own arithmetic is 0.73 of the ratio's 1.48: 91% of its flops cost half, and attention's 7% cost 1.53. We did not divide the other 0.75 among recomputation, scaling and waits.
The example in JAX [reaches 1.22](float8.md), so the aim is within reach of the planner, though not of torchao's spelling.

**`float8=row` was refused in stages, and rightly.** For a weight's gradient the matmul sums over the tokens, so the scale of each column is a maximum over the whole batch. No microbatch knows it, and a first pass must keep every
layer's gradients until it is known. These are the least bytes for `dense-8b` with a small vocabulary and recomputed layers, in GB:

| Scaling | One batch | Four microbatches | Two stages |
|---|--:|--:|--:|
| `row` | 22.8 | 312 | 172 |
| `tensor` | 21.5 | refused | refused |
| `block` | 23.2 | 7.7 | 14.7 |

A scale for each microbatch would change the results, so it must be the job's choice. The example and the manual had named only `tensor`. They are corrected, and a refusal now says when a flag limited the search.

## Low estimates of memory

No estimate can break the memory bound. The estimate only chooses what is built, and a plan is accepted by the compiler's own figure for it. A low one costs a second build, or a slower plan.

**On CPUs, the estimate was right and the program was wasteful.** A scan's stacks start as a call with no operands, so that nothing fills them. Inside a loop over microbatches, XLA moved that call out of the loop,
and copied its result in every trip. So each stack was held twice, and two microbatches saved nothing. The call now takes the outer loop's counter, which changes no bits.

| `residual_job` of tests/compiler/test_search.py on two workers, MB | Estimate | Before | After |
|---|--:|--:|--:|
| 8 layers of 512, in one batch | 542 | 544 | |
| in 2 microbatches | 311 | 543 | 333 |
| in 8 | 129 | 222 | 164 |
| 32 layers of 2,048, in 2 | 4,102 | 5,450 | 4,108 |

The last job still needs 20 to 26% more than its estimate with `--engine jax`, with microbatches or without, and we did not find why.
Float8 in JAX was within 7% in four builds. A small model through torchao needed 25.1 GB for an estimate of 20.6, which is about the second copy of its state under JAX 0.10.2. That does not explain the 70B's 16%, or Wan's 15%.
These are [an open bug](../docs/limits.md#planning).

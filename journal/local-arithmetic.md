# Local arithmetic: one product kernel, and rewrites of StableHLO

**The problem.** Decoder "small" on 4x4 has 0.41 s of matrix products at the cores' limit, and the target was a step
under 0.59 s. XLA's own products also choose kernels at run time, so Intel and AMD give different bits, and they
allocate scratch that XLA does not report. One change had to fix all three.

All times here are from one core of a shared Xeon that was loaded, often heavily. Ratios are from alternating runs.

## Our own kernel, or OpenBLAS

OpenBLAS with a pinned core type was the plan. But it takes only matrices, so other dots need transposing copies and
convolutions need patches; it has no bf16; and pinning it to AVX2, so that any machine may join, costs a third of its
speed. We wrote a packed kernel over nests of strided axes instead, and measured it before going further.

| GFLOP/s, operands not in the core's cache | ours, first version | OpenBLAS (AVX-512) |
|---|--:|--:|
| 1024x512 by 512x128 | 131 | 108 |
| 1024x512 by 512x448 | 149 | 128 |
| the same with the left transposed (a weight's gradient) | 134 | 126 |
| 512x1024 by 1024x2048, left transposed | 140 | 140 |
| 64x256 by 256x896 | 95 | 84 |

It never lost, probably because it reads dense rows of the left operand where they lie. A loop of nothing but
multiply-adds reaches 179 on this core. The price is about 750 lines of C++. Its order of summing does not depend on
the vector width, so each machine uses its widest.

Tuning gave much less than we expected. The inner loop was already 95% of a large product.

| tried | result | |
|---|---|---|
| prefetching the next panel between multiplies | 2% on large products, up to 30% on narrow ones whose operands come from far away | kept (917862c) |
| prefetching the packed panel too | under 1% | dropped |
| tiles of 8 rows by 3 vectors, not 6 by 4 | 2% slower when large, 12% on attention's shapes | dropped |
| 12 by 2 | half the speed | dropped |
| blocks of 96 rows, not 48 | no gain | dropped |

## Rewriting StableHLO, not primitives

The first idea was to replace `dot_general` while tracing. That cannot fold a transpose into a dot's result, because
it cannot know whether anything else will use the result, and it misses dots that appear while JAX lowers something
else. StableHLO has both the uses and all the dots.

One device's share of the real plan for "small" on 4x4, with collectives made empty, takes 0.42 s of CPU. Switching off
one thing at a time (15 alternating runs, load about 40 on 32 cores, so the two columns show how far to trust them):

| without | fastest | median |
|---|--:|--:|
| our kernel (Eigen instead) | 1.17x | 1.19x |
| our kernel (YNNPACK instead) | 1.20x | 1.23x |
| leaving a scan's results unfilled before it overwrites them | 1.07x | 1.14x |
| keeping products in program order | 1.06x | 1.08x |
| our staging of reductions (XLA's instead) | 1.04x | 1.03x |
| reusing the arena between steps | 1.03x | 1.07x |
| AVX-512 for XLA's own loops | 1.03x | 1.07x |
| reading a layer's weights in place in their stack | 1.02x | 1.03x |
| adding a product into its addend | 1.02x | 1.01x |
| XLA's memory scheduler (its default instead) | 1.01x | 1.01x |

The third and fourth rows are probably part noise: a profile puts the filling at 8 ms, or 2%. What remains is 378 ms of products and 59 ms
of elementwise loops. Preferring 512-bit vectors in those changed nothing, and XLA's older emitters were 9% slower.

**Reductions.** XLA cuts each into windows of 32, which it neither fuses nor vectorises. Switching that off made rows
fast and the whole step slower (0.54 to 0.63 s), because two sums of columns went from 5 to 58 ms each. Sums of columns
are now products with ones, which the kernel streams.

## Against plain JAX, one operation at a time

`benchmarks/kernels.py` exists to find where we are slower. Its first run found these (speed-up over JAX):

| | before | after | what changed |
|---|--:|--:|---|
| gradient of an 8x8 patch embedding | 0.03 | 0.4 to 0.9 | a dilated convolution goes by phases, and multiplies no zeros |
| strided convolution, with gradients | 1.1 | 2.1 to 2.4 | the same |
| 50,000 products of 3x3 | 0.11 | 1.4 | tiny products become one fused multiply and sum |
| dots of rows | 0.44 | 3.8 to 4.4 | the same |
| batch dimensions innermost | 0.74 | 1.4 | vectors run along the batch |
| a large transpose | 1.4 | 2.3 | done in registers, not fused into its users |
| rotary embedding | 1.0 | 4 to 6 | see below |

Attention is 2.5 times as fast as JAX's, and depthwise convolutions 8 to 11 times. Still slower: products with about
eight rows (0.6) or four columns (0.4), matrix times vector (0.7 to 0.9), and a recurrence that repacks its weights
every step (0.8 to 0.9).

**A wrong guess.** Rotary embeddings were slow, and we blamed the concatenation that ends them. Keeping concatenations
out of fusions did help there (2.3x) and slowed three other patterns by up to half. The real cause was that XLA takes
`sin` and `cos` for cheap, and recomputed the table for every element.

## A wrong answer

The fuzzer, run on real workers, returned an array with one column copied from its neighbour. XLA merges a dynamic slice
of a dynamic slice and drops the inner clamp. A user rarely nests them, but the partitioner does: it slices a block out,
and a scatter of one point then probes it with an index that belongs to another device. Runs that poison padding could
not see it, because the poison comes between the two slices. Every dynamic slice is now followed by a barrier, at no
measurable cost (ff88418).

## Compile time

Stripping source lines from the module made its figures independent of the caller. Each random draw was some 300
instructions; as one call, for blocks of up to 2^18 elements, the `init` of eight unrolled layers fell from 23,700
instructions to 14,600, and from 79 to 51 MB when loaded. On "small", lowering and XLA take about 1.4 s, with `init`
compiling beside `step`. Turning off JAX's tracebacks while lowering saved nothing.

## A second look at every example

We profiled one worker of each example at size "small", with collectives made empty. Products were 70 to 90% of the
time in most, and large ones ran at 100 to 160 GFLOP/s. The exceptions: `lstm` multiplies 32 rows by 4 MB of weights at
about 80, `neural_operator` spends half its time in FFTs and the transposes between them, and the weight gradient of a
depthwise 1-d convolution runs at 1 GFLOP/s, which is 4% of `state_space`.

| tried | result, operands not in the core's cache | |
|---|---|---|
| with at most 48 rows, packing every panel into the same place | 1.07 to 1.25x at 32 rows, 1.11 to 1.35x at 8; same bits | kept (6f6f9aa) |
| vectors along the rows when there are under 16 columns | 0.73 to 1.55x, by shape | dropped |
| shallower blocks for few rows | not built: a product that is only 64 deep reaches just 100 GFLOP/s, against 81 | |

We guessed that a stride of 8 KB was what slowed 32 rows, through cache conflicts. Another stride gained only 11%: one
core reads about 10 GB/s, and that is most of the limit. In the main job, the largest loop outside the products is
under 2% of the step, so we left it alone.

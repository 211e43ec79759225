# Tuning the CPU kernels

**The problem.** The small decoder ran at 55% of the cores' peak, and only 1.25 times as fast as FSDP2 under `torch.compile`, a peer that the benchmarks lacked. The aims were 70% and 1.6 times,
and twice that peer in bfloat16 and on long sequences. No change could alter the bits of a run that had begun. [bfloat16 on AMX](amx.md) has an entry of its own.

**The method.** Two builds of one kernel took turns call by call, on operands that were not in the core's cache, and each figure is the median ratio of such pairs. Their results were compared bit for bit.
[The harnesses](matmul-tuning/) are beside this entry. "Xeon" is one virtual core of a busy Emerald Rapids, whose peak moved between 100 and 150 GFLOP/s with its other hardware thread. "Zen 3" is an idle machine with eight cores at work.

## The whole step

**Every aim was missed.** The figures were 47% of the peak and 1.35 times the compiled peer on the Zen 3, and 58% and 1.15 on the Xeon. All the changes together gained 6% and 9%.
bfloat16 on the Xeon went from 0.68 to 1.67 times the peer. The Zen 3 ran four groups of benchmarks at once, and its cores waited 242 s for the host. A long step took 6.3 s then, and 4.1 s once most of the others had ended.
So its shares are lower than the 55% that eight cores had alone, and only the ratios compare. The peak's probe uses no memory, and suffers less.

| A core's step of "small" on 4x2, by `perf` on that Zen 3 | ms |
|---|--:|
| The model's 0.876 TFLOP at the peak of 0.657 TFLOP/s | 1,333 |
| The matmul's tile beyond that, with its 5% of recomputation | 551 |
| Waiting for peers, and idle | 289 |
| XLA's loops | 178 |
| Packing, and setting up tiles | 166 |
| Collectives: copying and adding | 152 |
| Attention | 98 |
| Python and the rest | 67 |
| **Step** | **2,834** |

70% of the peak leaves 571 ms for all but the first row, and they take 1,501. Even with a perfect tile the rest takes 950. On the Xeon, 1.6 times the peer is 2.18 s, and the arithmetic alone needs 1.61.
In bfloat16 the matrix unit's peak on zeros, 9.4 TFLOP/s on four cores, is no useful limit: with real operands and their loads a core reached 450 to 950 GFLOP/s. A worker of 4x2 there spends 266 ms in matmuls, 156 in XLA's loops, 50 in collectives and 34 in attention.

With eight workers on four cores of the overloaded Xeon, bfloat16 measured only 0.88 times the peer. Crowded workers lower their own priority, and the peer's do not, which we take to be the cause.

| Step over 0.2.0's, in one round of 10 s on the Zen 3 | | | |
|---|---|---|---|
| gqa_lm 0.904 | lstm 0.931 | corpus_stats 0.937 | dropless_moe 0.962 |
| unet 0.966 | vit 0.966 | moe 0.971 | long_context 0.982 |
| recommender 1.015 | | | |

`state_space`, `neural_operator` and `decoder_unrolled` ran out of time.

**The main job's shapes.** Two stages of three layers, with 16 microbatches of 64 tokens and no recomputation, took a worker of the Xeon 301 ms. Matmuls had 219, at 81 GFLOP/s, where large ones reached 105 to 110.
XLA's loops had 40, its copies 23 and attention 16. So the kernels lose a quarter of their time to fetching and packing weights, and a quarter of the computing is not matmuls. That was before the last change to the prefetches, which gave those shapes 5%.

**Measured again for the release,** on a quieter Zen 3, float32 had 56% of the peak and 1.36 times the peer. Sequences of 2,048 had 62%, and only 1.09 times the peer. Twice that peer would be 2.4 s, where the arithmetic alone needs 2.7 s at the peak, so that aim cannot be met there.
In that run 0.3.0 was 0.98 and 1.03 times as fast as 0.2.0. [All thirteen examples](../benchmarks/results/cpu_steps_0.3.0.txt) then had three or six rounds beside 0.2.0, and their medians are 0.91 to 1.00 times its step. Three single rounds of the 45 were over 1.03.
The bfloat16 peer gave no result within five minutes on that processor.

## Matmuls

The large shapes are the small decoder's ten, such as 1024 by 896 by 512. The small ones are the main job's, with 64 rows or a depth of 64.

| Each change by itself, as a speed-up | Xeon | Zen 3 |
|---|--:|--:|
| Four steps a trip, the rows' addresses in registers, and prefetches spread evenly: large shapes | 1.06 | 0.92, see below |
| Multiply-adds in assembly, which ends the spills: large shapes with AVX2 | 1.13 over the row above | |
| The left operand is packed once, and not for each block of columns: a weight's gradient, with AVX2 | 1.04 to 1.10 | 1.08 |
| Up to 96 rows are one block, so that all of them hide the fetching of the weights: 64 rows | 1.02 to 1.15 | 0.99 to 1.04 |
| The next panel is packed in parts between tiles: 32 rows by a matrix with a stride of 8 KB | 1.12 | 1.09 to 1.10 |
| Transposes shuffle within 16 bytes first, 24 shuffles for 96 with AVX2: 64 rows; 1 row | 1.06; 1.43 | |

- **A wrong guess cost 8% on the Zen 3.** The first unrolled loop gained on AVX-512, and made GCC spill sums under AVX2, which has 16 registers. We had blamed the integer form of the broadcast instruction, which changed nothing.
- **Prefetches must be even.** A nested loop that issued them early lost 5% on 64 rows. A counter in the one loop was best for every shape.
- **Dropped:** taking a tile's rows past all the panels, so that they stay in the first-level cache. It gained nothing on either processor. Sharing the last rows evenly between two tiles gained 1% or less.
- **Weights are not kept packed across a loop.** Packing is 10% of a matmul of 64 rows, and part of that is the wait for memory, which a packed copy has too. The copy would double the memory of the weights, and the main job has 2 MB to spare.

The new kernels gave the old ones' bits on 130,000 random shapes, in five types, with tasks dealt at random to two threads' states.

## One row

A vector times a matrix ran at 1 GB/s, and we had taken XLA's loop to be slow. It reads 9 to 12 GB/s. The time went to a transpose that we had left in front of it, for `x @ w.T`.
Such products now go to the kernel, which reads strides, and gives a row the bits that it has among many. That changes bits, so a run's numerics have a `revision`, and older runs keep the older code.
A new `KERNELS_VERSION` would have made every run of 0.2.0 ask for a flag.

## Epilogues and copies

A core reads 10 GB/s from beyond its own cache, so each pass over an activation costs about the same, whatever it computes.

| Tried | Result |
|---|---|
| A matmul writes its row of a scan's stack in place | Kept. It spares 16 copies of 3.7 MB in the small decoder's step, which took about 12 ms of 1,500 |
| Transposes that cancel are dropped | Kept. It spares 16 of 1 MB, about 7 ms |
| XLA's fusions with several results | Dropped. They changed bits, and a rotary embedding took about four times as long |
| SwiGLU in the tile's store | Not built. It would need a copy of XLA's exponential, and could spare only the first of six passes, an estimated 0.6% |
| Reading a neighbour's weights in place | Not built. The state would have to live in shared memory, and be held until every reader is done. All reading of peers is 2% of the step |

## Attention

The gradient sweeps the keys twice, because [each row's mean must be exact](../src/meshcut/rules/attention/plain.py). Now the first task of each span of queries makes the first sweep, and keeps the scores of its own 512 keys for the second, in memory that the workspace had spare.
A head's bound on its scores is also found once, and no longer in every round. The bits are the same.

| The gradient in float32 on the Xeon: batch, length, heads, groups, size | Keeping scores, with the new tile | And one bound a head |
|---|--:|--:|
| 1, 64, 8, 1, 32, as in the main job | 1.32 | 1.30 |
| 4, 128, 8, 1, 64 | 1.40 | 1.42 |
| 2, 512, 4, 1, 64 | 1.24 | 1.26 |
| 2, 512, 2, 8, 64 | 1.11 | 1.31 |
| 1, 1,024, 2, 4, 128 | 1.08 | 1.16 |
| 1, 2,048, 4, 1, 64 | 1.06 | 1.09 |

The forward pass gains 1.00 to 1.08. So the fifth that the second sweep cost is won back up to 512 keys, **and not beyond.** Two designs for long rows were reasoned about and not built.
Keeping a whole row's scores leaves room for only 64 queries at a time, so keys, values and both their gradients would come from the third-level cache for every block: about 10 microseconds, to save 12.
Taking the mean from the result, and sweeping again only where a row's gradients miss zero, is fast only while attention is diffuse, as it is in a benchmark's untrained model.

## Checksums and sums between machines

OpenSSL 3.0's GMAC was 16 of the 55 parts of a profile that an all-reduce over TCP took, and the kernel's copies and page clearing most of the rest. It multiplies 128 bits at a time.
`native/common/ghash.h` computes the same hash with wider vectors, and OpenSSL still does all the AES. The bytes on the wire are the same, so machines with and without the instruction share a run.

| GB/s on the Xeon | |
|---|--:|
| OpenSSL 3.0 | 9.0 to 9.6 |
| 256 bits, in Karatsuba's way | 15 |
| 256 bits, with four products (kept, since it shares its keys with the next row) | 12, beside OpenSSL's 7.1 in that run |
| 512 bits | 21 |

It agreed with OpenSSL on 8,000 random segments under 500 keys. The transport's sums are also compiled for AVX2 now.

On the loaded Zen 3, a worker's own time in an all-reduce of 17 MB over TCP went from 33.1, 28.7 and 31.3 ms to 26.5, 31.2 and 19.9, in alternating runs. That is 15% by the medians, where the aim was a third, and one pair was worse.

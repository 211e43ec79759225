# Planning and lowering for accelerators

**The problem.** A plan certified at 29.4 GB on CPUs needed up to 35 GB on GPUs, was refused by TPU v4, and aborted the v6e compiler.
XLA's own model put it at 4.55 s a step on H100, against 3.54 s for plain FSDP. All figures here are compilers' estimates for the
decoder "full" on 64x8. Compiles are deterministic, so each is from one run.

## Certifying

The target's compiler replaces the CPU's inside the existing search, as a `Platform`. Two choices:

- **The reserve is not in `peak_bytes`.** It lowers the highest possible cap instead. Otherwise a job with a cap of 256 MB could never
  fit a GPU, and `peak_bytes` could not be compared with XLA's figure.
- **The bundle holds StableHLO, not machine code.** It is then the same text that is certified, exported, counted and run.

Our H100 description, written from the data sheet, gave JAX's FSDP 18.2 GB and 3.55 s. XLA's own file had given 18.1 GB and 3.54 s.

## H100: the step, by XLA's latency-hiding scheduler

| | step, s | |
|---|--:|---|
| JAX, FSDP on 512x1 | 3.52 to 3.55 | its other styles take 4.3 |
| bfloat16 sums, tiled collectives, no chain; the planner counts bytes | 3.28 | 232 ms of gathers before the loop |
| + a discount for transfers that can overlap, and two stages | 5.63 | worse |
| + no credit for sharing a fetch outside a group | 3.64 | |
| + one message between machines for each bucket; 300 µs of latency | 3.05 | |
| the same with 30 µs | 2.79 | |
| the same with 100 µs (kept) | 2.61 | |
| + cuBLAS for every matmul, and a wider search in the solver | 2.50 | |

The latency was chosen among those three on this one job, so it is fitted, though a ring of 64 machines should take about that.

**The discount exposed a bug in the cost model.** The model assumed that what several devices of a machine need crosses the slow link
once, which is true of our CPU transport and false of NCCL. With weights cheap to move, the planner found the hole: it gathered inside
machines first, and then sent eight copies between them.

**Latency, not bandwidth, was the rest.** XLA charges about 5 ms for any collective over 64 machines, and a layer has seven weights.
Joining them for the stage between machines copies only an eighth of the bytes. A latency that is too high misleads too: the planner
then gathers all layers before the loop to pay it once, where nothing hides the wait.

The plan that wins sends 109 GB, where the CPUs' sends 77. Seven eighths of it stays on NVLink, so bytes were the wrong measure.

With deterministic kernels and so no autotuning, XLA found no tiles for one of `vit`'s matmuls and gave up. Matmuls now go to cuBLAS.

## TPU v4: cycles of arithmetic, and bytes after compiling

| | 10^9 cycles | GB |
|---|--:|--:|
| JAX, FSDP | 10.72 | 144.7 |
| links all alike, one collective for each transfer | 10.68 | 96.8 |
| a torus, with the links of all a group's axes added up (3a98c15) | 11.21 | 144.7 |
| links all alike, one collective for each dimension | 10.42 | 89.1 |
| a torus, adding up only the axes of the largest dimension | 13.6 to 14.4 | 101 to 137 |
| a torus, counting only the best axis | 10.51 | 122.3 |
| the same, with matrices scattered as stacks (kept) | 10.51 | 98.3 |
| + a wider search in the solver | 10.52 | 95.9 |

**Rewarding groups that span the whole torus was a wrong guess.** The planner cut weights into slivers ten elements wide to earn six links.
The TPU pads those to its tiles, and turns a reduce-scatter over all three axes into an all-reduce anyway.

Ignoring the torus gives the best figures in this table, with tensor parallelism in pairs. We did not keep it, because neither column
sees the time on links, and a pair has one link where a ring has two. Only hardware can settle this.

One collective over two dimensions needs a transpose of the whole block, which cost 0.8 billion cycles of copies. One collective for each
dimension needs none. Whether libtpu keeps a reduce-scatter depends on its shape: it kept arrays of rank 3 and stacks of matrices, but not
matrices or stacks of rank 4. The lowering follows that observation, and a new libtpu may make it pointless, though not wrong.

On two slices of v6e, joining a bucket as on GPUs needed 26.0 GB and not 22.5, and compiled more slowly, so TPUs do not join them.

## Barriers

On CPUs every dynamic slice gets a barrier, against XLA's wrong merging of nested slices. On accelerators a barrier forces a copy of each
layer's weights, so only a slice whose result can reach another slice gets one. That left 6 of 88, most of them the job's own.

## The peer was not tuned

We reported that the H100 step takes 0.71 of JAX's time. That was wrong as a comparison. We had compiled both sides with our own options,
which seemed fair, and left out the five with which every lab overlaps FSDP's collectives: pipelining of all-gathers, reduce-scatters and
all-reduces, and combining gathers up to 1 GiB whatever their dimension. An independent review reproduced our figures and then tuned the peer:

| decoder "full", 512 H100s | XLA's estimate, s | of which waiting | roofline, s |
|---|--:|--:|--:|
| Meshcut | 2.50 | 0.72 | 2.35 |
| JAX FSDP, with our options | 3.52 | 1.73 | 2.40 |
| with the five options | 2.16 | 0.36 | 2.45 |
| and keeping q and k | 2.09 | 0.33 | 2.40 |
| and cuDNN's attention, keeping v and the residual too | 1.81 | 0.35 | 1.69 |

The whole of our lead was waiting that XLA removes when it is asked to. The roofline would have shown it, since the two programs have the
same arithmetic. The true ratios are 1.20 and 1.38.

## Pipelining collectives

We now compile with those five options too. We took the set as labs use it, and did not search for values that please XLA's model.
On one module, the decoder's as it was planned without them, neither half helps alone:

| options | XLA's estimate, s | roofline, s | XLA's memory, GB |
|---|--:|--:|--:|
| neither | 2.50 | 2.43 | 28.4 |
| only pipelining | 2.51 | 2.49 | 29.6 |
| only combining gathers | 3.18 | 2.44 | 28.6 |
| both (kept) | 2.27 | 2.49 | 26.9 |

The roofline rises by 2.5%, and only hardware can say whether the waiting that is saved is real. Memory moves in either
direction, so the options must be part of what is certified, and a step that would be refused is built once more without them.

XLA rejects some programs under such options, and it may do so by aborting. That falls back to the pinned options. A compiler that is *killed* does not,
because a machine that is short of memory must not decide a run's bits. Each executable records its options, so a worker cannot
use others, and the numerics say which functions were pipelined. The user's options are entries of the numerics too. That gave us the cache's key,
the comparison on resume and `--allow-change` with no new mechanism. On CPUs they are refused, since the memory bound there depends on our own.

`benchmarks/accelerators.py` now tunes the peer itself. Its rows equal the review's to the last digit shown. **All are estimates.**

| decoder "full", 512 H100s | XLA's estimate, s | roofline, s | peak, GB |
|---|--:|--:|--:|
| Meshcut, with its checksums | 2.26 | 2.47 | 31.4 |
| the same with no checkpoint in the job, which runs as two microbatches | 2.59 | 2.39 | 31.1 |
| JAX FSDP | 2.16 | 2.45 | 21.5 |
| keeping q and k | 2.09 | 2.40 | 29.9 |
| keeping q, k and v, which is over the cap | 2.03 | 2.38 | 34.0 |
| with cuDNN's attention, keeping those and the residual | 1.81 | 1.69 | 25.3 |

Meshcut takes 1.08 times as long as JAX at its best by XLA's model, and 1.03 by the roofline. Against cuDNN's attention it is 1.25 and 1.46,
and no option will close that gap: it needs a rewrite that fuses attention.

We had taken the three pipelining options to be renamed in JAX 0.11. A test of the names on every release showed that it was 0.11.1.
Without that test, the fallback would have hidden the mistake behind a warning.

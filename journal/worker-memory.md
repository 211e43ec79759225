# Making the memory bound true, and tight

**The problem.** XLA's figure leaves out kernel scratch, and under glibc a worker's resident memory exceeded it by 40 to
114 MiB. Settings that stopped that made steps 10 to 40% longer, because the arena was faulted in again every step. A
margin would not do: the cap for decoder "deep" is 64 MiB in all.

## The allocator

| option | |
|---|---|
| tuning glibc | the best compromise from the early experiments still left 26 MiB unexplained |
| `LD_PRELOAD` | replaces `malloc` for the whole process and its children, and must be set before the process starts |
| PJRT's allocator option | the right place, but jaxlib does not expose it |
| **rebinding two imports of jaxlib's library** | chosen: 80 lines, and only XLA's large blocks are affected |

The pool's one rule is that it never holds more than was once in use at the same time, so it needs no budget and
cannot creep. If a later jaxlib allocates differently, the test that steps make no new mappings is there to say so.

One worker of decoder "tiny", through 8,284 steps, a commit every 50 and 35 recoveries: `VmHWM` was 137.7 MB at the
start, 141.1 MB after 15 recoveries, and the same after 35. Returning the arena after every step costs 3 to 7% of a
step, even with huge pages.

## Scratch

Growth of `VmHWM` against the bound, in MiB:

| | grew | bound | | grew | bound |
|---|--:|--:|---|--:|--:|
| product, 2048 cubed | 50.0 | 50.5 | argsort, 1M | 42.8 | 46.3 |
| convolution's gradients | 29.5 | 32.0 | top-k, 2 x 2M | 22.8 | 84.3 |
| pooling's gradient | 129.3 | 129.5 | FFT of 1,000,003 | 64.3 | 89.0 |
| scatter | 32.1 | 32.3 | inverse FFT in 3-d | 55.5 | 57.8 |
| solve, 1500 | 34.8 | 53.5 | SVD, 900 x 600 | 13.8 | 43.2 |

The first bound was wrong where we least expected it: 200 small arrays exceeded it by 0.6 MB, in the objects that
describe them. The first FFT bound was true and useless (2,098 MiB for a growth of 64).

## Loaded code is large

We guessed that a loaded executable takes 8 times its serialised size. It takes 22 to 37 times, and twice that while
loading: 17 MB for the decoder's step. XLA keeps the whole HLO graph. Over 29 executables from all examples,

    bytes = 3,356 x instructions + 2,354 x instructions outside fusions + 12,294 x kernels + 0.4 MB

was within 5% of every one, and the bound is 1.2 times that (a tenth more for each instruction since
[the cheapest ones went](compile-time.md)). It counts as part of the idle worker, in `process_bytes`.
Under the cap it would have taken 40% of "deep"'s, and refused small jobs whose arrays fit easily. A first version used
the serialised size, which varies by a few bytes between compiles, so the bound did too.

On all 13 examples at size "small" on 16 workers, `VmHWM` stayed at least 34 MB under `process_bytes`; the decoder grew by at least 84% of its `peak_bytes`. The idle figure
has about 30 MB of slack on purpose: it includes pages of shared libraries, which depend on the kernel.

## A fresh installation made workers larger

One case of the job fuzzer was 0.4 MB over its limit in CI, and 17 to 25 MB under it whenever we tried it again. We first blamed
a source update during the run, and then missing bytecode. Both guesses were wrong. The difference was all in `RssFile`: 73 MB against 40.

pip 24 writes files a megabyte at a time, so recent kernels keep them in large folios, and map a whole folio at a page fault. Only the
newest JAX's environment had that pip, and only until its pages were evicted. Users would have met it too, as a refusal to train right after
installing: rounding the pages that a worker touches up to folios of 2 MiB gives 130 MB.

| Option | Verdict |
|---|---|
| Excuse libraries' pages in the test | It would leave `process_bytes` exposed, which is a promise about `VmHWM` |
| Add the worst case, 90 MB, to the estimate | The bound would be loose for everyone |
| Evict the libraries from the page cache | Mapped pages stay, and reading ahead makes large folios again |
| **Split the libraries' mappings into pieces**, which no fault crosses | Chosen |

| A worker of that case, freshly installed | Before | Pieces of 256 KiB | 128 KiB | 64 KiB |
|---|--:|--:|--:|--:|
| `VmHWM`, MB | 165 | 131 | 130 | 130 |

Pieces of 128 KiB added 2,000 mappings and 3 ms to a fork, and we took 256. The test is unchanged.

## A snapshot that was resident before it was written

Some starts of an unchanged command failed with "A worker holds 210 MB before its first step, 6.6 MB more than was estimated". A trial as a
researcher met it in 6 of 16 starts of SmolLM2 through torchax, and took it for something of PyTorch's. It is not: our own `decoder_unrolled`,
at size "small" on 4x2, failed so in 5 of 6 starts of a benchmark.

We expected a heap that was fragmented differently in each start. `mallinfo2` in each worker showed two states and nothing between them:

| SmolLM2, 32 workers | Workers | Resident, MiB | In use in the heap | Mapped by malloc |
|---|--:|--:|--:|--:|
| usual | 30 | 172 | 81 | 372 |
| refused | 2 | 199 | 107 | 346 |

So one block of 27 MiB had moved from a mapping into the heap, and that is the size of a worker's part of the embedding. Loading a long program leaves
about 29 MiB free in the heap. If that happens to be in one piece, `calloc` gives it to a block of the snapshot and clears it, whereas a fresh mapping stays
untouched. The snapshot is counted in `peak_bytes`, so the bound was never in danger: the check counted those bytes twice.

| Option | Verdict |
|---|---|
| Raise the estimate | The excess is as large as the free heap, which grows with the program. It was 52 MiB for `decoder_unrolled` |
| `np.empty` | A restore leaves the padding alone, and needs it to be zero |
| Check before the snapshot exists | The check must wait for the threads of the first connection |
| **One anonymous mapping for the whole snapshot** | Chosen. Of 48 workers of `decoder_unrolled`, 8 were over before, and none after |

## Keeping XLA to the plan

The step of decoder "full" on 64x8, with one plan, needs 29.0 GB. Without one thing at a time:

| without | GB |
|---|--:|
| our products, which read and write bf16 | 34.8 |
| our staging of reductions, which lets them fuse | 31.7 |
| moving bf16 as integers | 30.5 |
| program order for products and collectives | 29.1 |
| XLA's memory scheduler (its default instead) | 26.4 |

- Moving bf16 as integers at first made a copy of every gathered stack, to change its type. Our own calls now take the
  integers as they are.
- XLA removes `optimization_barrier` before it last merges equal operations. For 16 unrolled layers under
  `jax.checkpoint` that kept every layer's intermediate: 329 MB, against under 100. The barrier is now an empty call.
- Forbidding excess precision did not help (28.9 GB), although it removes an f32 copy of the attention weights.
- **The last row is an open loss.** On five full-size examples the default scheduler was 9% and 5% better on two, level
  on two and 2.5% worse on one. We kept the memory scheduler, because the default one starts every independent operation as
  early as it can, which we expect to be far worse on some programs. Compiling with both would double the compile time.

# Compile time: what XLA does with 48 unrolled layers

**The problem.** Planning `decoder_unrolled` at size "full" on 64x8 took about 70 s against a target of 60, and XLA was
the largest part. Its two compiler processes and ours also peaked at 4.1 GB between them, against a limit of 4.

All times here are CPU seconds on a Xeon at a load of 70 to 200 on 32 cores, where XLA takes about twice as long as on
a quiet one. Each pair ran side by side, once.

## Where the time went

We expected LLVM, and were ready to compile kernels in parallel. It was 6% of the profile: 48 layers share 316 kernels.
The time was in bookkeeping: 266 passes that each walk the whole graph, `malloc`, and an ordering of the calls that is
quadratic in their number.

| change | measured on the step | |
|---|---|---|
| huge pages for the compiler's `malloc`, and one arena | 64 to 48 s | kept |
| and no merging of small free chunks | 64 to 43 s, 1.5 to 1.2 GB | kept |
| MLIR's `cse` before XLA | 112,263 to 39,197 operations; 64 to 53 s | kept |
| and without XLA's `reshape-mover` and task assigner | 39 to 35 s, but 3% more instructions | dropped: it changes every program's fusions |

**Merging.** Two thirds of the module were repeated constants, their broadcasts, and casts that our own rewrites had
left unused. Plain `cse` would also let a loop's body use a broadcast from outside, which XLA would then have to store,
so constants are marked with their block first. It runs after products are chained, so that what `jax.checkpoint`
recomputes stays apart. It paid for itself in Python too: our rewrites went from 6.1 to 4.0 s.

**Index arithmetic.** Between 15% and 68% of the instructions of the examples' compiled steps were scalar integer
arithmetic, mostly a device finding its block. A signed `//` or `%` is a dozen instructions, there was a pair for each prime part,
and XLA copies them into every kernel that slices. Neighbouring parts are now one digit, read with a shift and a mask.

| instructions in the step | before | after |
|---|--:|--:|
| `dropless_moe` | 20,768 | 10,049 |
| `vit` | 9,284 | 6,515 |
| `decoder` | 4,240 | 3,204 |

Our first version used shifts everywhere. Where parts come out of order, LLVM saw a reversal of bits and used GFNI,
which would have kept the main job off older Xeons. The new [check of instructions](pinned-numerics.md) found that within
minutes. Parts out of order still divide.

Scalars turned out cheaper to keep loaded than other instructions, so without them the bound on loaded code was only 1.07
times the worst measurement. We raised it from 4,000 to 4,400 bytes an instruction.

## Together

| | before | after |
|---|--:|--:|
| XLA, `step` | 66 s, 1.5 GB | 40 s, 1.2 GB |
| XLA, `init`, beside it | 46 s, 1.6 GB | 31 s, 1.0 GB |
| Python's main thread | 35 s, 1.0 GB | 32 s, 1.0 GB |

The plan's hash and `peak_bytes` are the same. The hash is also worked out while XLA runs now, instead of before. For
decoder "small", two pairs of runs showed no difference beyond the noise.

What is left: the search takes about 60 CPU seconds, over up to ten threads, so few cores make planning much slower.
XLA's quadratic ordering is 21% of its time.

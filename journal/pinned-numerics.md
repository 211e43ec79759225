# Pinning numerics

**The problem.** With XLA's defaults, Intel and AMD machines give different bits, and so do one thread and four. A run
must give the same bits wherever its workers are placed, and after a restart that has to compile again.

**XLA ignores the option that we meant to use.** `xla_cpu_max_isa` is accepted with a program, and has no effect: the
object code of a program capped at AVX2 had 119 AVX-512 instructions, the same as without the cap. It works only in
`XLA_FLAGS`, read once for each process. We found this by disassembling, and a test still does that.

| option | |
|---|---|
| set `XLA_FLAGS` when Meshcut is imported | too late in a notebook, and it changes the user's own JAX |
| compile for a described topology | jaxlib has no way to describe a CPU from Python |
| **compile in a child process** | chosen. It also keeps the user's flags out, and lets `init` and `step` compile at once |

The child imports jaxlib but not JAX, and starts while the job is being traced.

**Products need no pinning.** Our kernel fixes the order of each element's sum and nothing else, so the AVX-512, AVX2 and
portable versions agree bit for bit ([local arithmetic](local-arithmetic.md)).

**libm** is called by XLA's code for `sin`, `pow` and others. Pinning glibc's version would refuse a run after most system
updates, for nothing. We pin a hash of 6,144 results instead. It can miss a change that affects few inputs.

## Checks

| | |
|---|---|
| decoder "small" on 4x4, 9 steps: compiled and run on four AMD EPYC machines, then compiled and run on one Intel Xeon | the same state digest |
| an AVX2 executable (the decoder's gradients; QR, SVD, FFT, bf16 products, a convolution's gradients) on the Xeon, and on an emulated Haswell and EPYC Rome | the same bits |
| one core against four, with hostile `XLA_FLAGS` and `OPENBLAS_NUM_THREADS` | the same bits (a test) |

**Why not always AVX2?** Any x86 machine could then join any run. It cost 3 to 7% of a step on a loaded machine, so a run
takes the best that its first machine has.

## Extensions that the cap leaves on

We had thought that what XLA's cap leaves on was small and unused. Under the AVX-512 cap it includes FP16, VBMI and
VPOPCNTDQ as well as GFNI, and the code uses them: `corpus_stats` gets VPOPCNTDQ, and the unrolled decoder in bf16 moves
words with an FP16 instruction. Either would have stopped an older machine with an illegal instruction.

We found no option in jaxlib that switches them off. Demanding all of the compiling processor's extensions would have
kept AMD machines out of every run that began on a recent Xeon, though the two give the same bits. So the compiler
decodes its own output, with iced-x86, and a worker checks what is really used. That takes 6 ms for the decoder's step
and 58 ms for 48 unrolled layers. A machine is still refused where a better cap would have let it join.

One of them also changes bits. With AVX512-FP16, `a * b + c` in f16 is rounded once, and 23% of 65,536 results differed
from those of code without it; quotients, sums and roots did not. Shipped code hides that, but a run that resumes from
another machine is compiled again under the same pinned numerics. A run now records whether its code has such an
instruction, so that resume is refused like any other change of numerics.

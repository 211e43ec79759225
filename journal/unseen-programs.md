# Programs that Meshcut was not built on

**The problem.** The examples were written beside the compiler, and the fuzzer draws small programs at random. Neither shows
what happens to a program that a researcher brings. So an independent review wrote 123 jobs, each in a tiny and a large size,
and drove them through the commands alone. They were throwaway code. What they found is kept as small tests.

| Kind | Among them |
|---|---|
| Language models | fused, grouped, windowed, blockwise, ring and linear attention; chunked and hand-differentiated losses; five mixtures of experts; sampling with a cache, beam search |
| Optimizers | Adafactor, Muon, Shampoo, K-FAC, L-BFGS, Prodigy, SM3, DP-SGD, `flatten`, `MultiSteps`, loss scaling, pruning |
| Other models | Flax linen and NNX, Equinox; contrastive, graph, diffusion, GAN, PPO, replay buffers, MAML, ODEs, NeRF, CTC, Swin, a rolled pipeline |
| Not learning | stencils, PageRank, least squares, blocked Cholesky, 30 qubits |
| Awkward | float8, int4 and 64-bit types; empty state and batches; Refs; sparse arrays; bad and missing annotations |

The machine was loaded throughout: each time is from one run, and repeated runs differed by up to two times.

## What held

**No wrong answer was found.** 118 jobs passed `check` for two steps on `data=3,model=2` with links that span machines, and
71 of them were also checked on 2x2x2 and with the jax engine on 1x5. One check failed, on 2x2x2: experts that choose their tokens, where
repeated tokens tie exactly. Its error was 2e-3, and 6e-7 once the ties were broken. We did not find which sum parts them.
On twelve jobs the worst leaf's error was 0.5 to 9 times that of JAX's partitioner, and smaller for all three in 16-bit floats.

| Against JAX with the same annotations | Jobs | Median | Worst |
|---|--:|--:|--:|
| JAX's bytes sent over ours, on 16x4 | 93 | 6.0 | 0.86, apart from the three below |
| JAX's peak over ours, with no cap; only ours counts a snapshot | 93 | 3.9 | 0.19 |
| JAX's step over ours, on 2 workers, before the speed fixes below | 50 | 2.4 | 0.63 |

JAX sends nothing for two jobs with no annotations, because it does not split them. Its count for conjugate gradients is half of
ours, which allows for five trips. No worker went over 89% of its bound, and `sent_bytes` was exact wherever no loop ended early.
Several jobs' annotations mislead JAX badly, so these medians say nothing about an expert.

## What was fixed

| Found | Cause | Now |
|---|---|---|
| A cap of 1.6 GB was refused, though the plan with no cap needs 1.56 | The plan that the estimate rated smallest came to 2.1 GB, and the fastest was never built | It is built before any refusal |
| Lookups took over 200 s to plan for 4,096 devices | The bound on message buffers listed all n² pieces of each all-to-all | 9 and 10 s |
| A stencil sent 318 MB, and ran at 0.63 of JAX's speed | JAX spells `x.at[1:-1]` as a scatter, and we treated its position as unknown | 75 MB. Its step fell from 307 to 112 ms, along with other changes |
| `top_k` with k = 20,971 ran at 0.08 of JAX's speed | Above 4,096 it became a sort | 0.92. The limit is 32,768 |
| Sparse products, Equinox's loops and `pmean` under `vmap` were refused | No rule | They are split by the JAX code that defines them |
| Sums in float8, and any move of int4, were refused | The transport has neither | Sums are made wide and rounded once; int4 travels in bytes |
| Every `while` loop counted as 8 trips | | A counter's limit is used |
| `shard_map` on small arrays gave a traceback | It ran as an operation with no rule | A message |
| "Raise the cap to" could name too little | It was rounded to the nearest, and another cap takes the search another way | Rounded up, with 5% to spare |

**Why float8 is widened in the graph**, and not added up by the transport. That would have been a few lines of C++, but
each device would round its own term to three bits, and a term can overflow where the sum does not.

**Why constants are not folded in general.** `ir/known.py` keeps a side table of small integers, and hands them only to slices
and control flow. Folding them into the graph would make unrolled layers differ, and the planner solves like layers once.

**Why `jax.debug.print` is still refused.** For a while it was left out with a warning (0250fe5). But a debug callback may be
someone's logging or a check, and a host callback is specified to be bad input.

**Wrong guesses.** We took a library's primitive from its `impl`, but that of the sparse ones only compiles the primitive
again; the function behind the lowering is tried first. Packed floats first travelled as their bits, which XLA cannot compile.
A first test of the false refusal passed without the fix, and was replaced by one that does not.

**A mixed result.** A routed lookup now pays for the spare places in its n² messages. Bytes sent by three jobs at 512 devices
changed by 0.78, 0.80 and 1.01 times, and at 4,096 by 2.19, 0.77 and 0.53. Three other jobs did not change.

## What is still poor

- **Arrays that a function closes over** are code, and every device holds three copies. With 268 MB of weights made outside
  `init`, a device needs 873 MB against JAX's 164 for the step. The plan and a refusal now say so, and what to do.
- **Each shift along a split dimension copies its block.** The game of life holds 1.9 times JAX's memory, and ran at 0.8 of its speed.
- **A sort along a split dimension** is no faster than JAX's (1.13), and a `top_k` above 32,768 still becomes one.
- **A prime number of devices cannot be tiled in two dimensions.** A blocked Cholesky sends 4.7 GB on 509 devices, and 1.3 on 64.
- **With no cap, memory is free.** A quantised model holds 406 MB, though it fits in 237 MB for 9% more predicted time.
- **Many leaves compile slowly.** 900 parameters with Adam took 72 s to plan, where JAX compiled the step alone in 15 s.
  With 300, and `init` counted on both sides, it was 15 s against 20.
- **int8 products** are slower on one core than XLA's own: 138 ms a step against 97.
- Equinox's `error_if` is a host callback, and is refused. A Pallas kernel needs a rule.

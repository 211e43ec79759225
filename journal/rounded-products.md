# Rounding every product

**The problem.** LLVM may fuse a product into the sum that reads it, and then does not round it. In `a * c - b * c` it fuses one side, so the
difference misses zero where `a == b`, and a root of it is NaN. `passes/like_products.py` guessed which products might cancel, and stored them.
It grew a case for each counterexample ([its history](bugs/shifted_products_miss_a_tie.md)), and still left two. It had caused one of them itself.

## Options

An independent review tried these on the 61 cases of `tests/passes/test_meetings.py` that use real rounding, and timed a step of 48 layers.

| Option | 59 ordinary cases | 2 known misses | Step, s | Verdict |
|---|---|---|--:|---|
| Store like products (66007733) | pass | fail | 0.45 to 0.48 | |
| Store nothing | 36 fail | one passes | | |
| `reduce_precision` after each product, or `-fp-contract=off` | no effect | | | |
| `--xla_cpu_max_isa=AVX` | pass | pass | 0.40 to 0.45 | It holds for a whole process, so `meshcut.jit` cannot use it |
| **`where(p != p, nan, p)` after each product** | pass | pass | 0.42 to 0.44 | Chosen, in 4ae18302 |

We also considered guarding only the products that can reach a sum. That is another analysis to get wrong, and XLA moves operations after it has run.
At first only `mul`, `div`, `square` and `integer_pow` were guarded. An independent test then found seven more ways to write a product, such as `a ** 2.0` and
`log2(a)`. So the list was turned round: every elementwise function that rounds is guarded unless it is a sum or a cast, and so are the operations that multiply along an axis.
The figures below are for the first list.
Complex products are guarded part by part, so that `inf + nan j` keeps its infinity.

The review also removed the storing of twins, which are the two sides of `f(h) == f(max(h))`. We kept it: XLA has other ways to treat the sides
differently, such as folding constants on one of them, and twins are rare enough to cost nothing.

**Divisions are left to XLA.** It turns `a / broadcast(s)` into `a * broadcast(1 / s)`, and we saw it do so on only one side of `a / s - b / s`, which then missed zero in 239 of
1,920 places. `jax.jit` misses it too, so this is outside the promise to match one device. Making the divisor depend on the dividend would force true divisions, but then
`round(x / scale)` would differ from `jax.jit`, which is the reference, in every quantised model. We did not build that. docs/internals/numerics.md states the limit.

## What it costs

3860d4ed against 4ae18302, alternately and three times each, on a 32-core AMD EPYC machine that ran four of these at a time. Each is at size "small" on 8
workers, with a cold cache. The host was noisy, above all in the first pair of runs.

| Example | Step before, s | Step after, s | Ratio of medians | `peak_bytes`, MB | `process_bytes`, MB |
|---|---|---|--:|---|---|
| decoder | 2.52, 2.65, 2.89 | 2.45, 2.66, 2.69 | 1.00 | 257 to 256 | 432 to 435 |
| gqa_lm | 1.63, 1.68, 1.72 | 1.74, 1.79, 1.81 | **1.06** | 276 to 278 | 463 to 470 |
| lstm | 1.89, 1.93, 2.17 | 1.40, 1.60, 2.01 | 0.83 | 279 | 518 to 524 |
| neural_operator | 1.37, 1.44, 1.49 | 1.27, 1.38, 1.58 | 0.96 | 459 | 658 to 659 |
| recommender | 0.97, 1.02, 1.05 | 1.01, 1.14, 1.19 | **1.13** | 329 | 491 to 492 |
| state_space | 0.67, 0.74, 1.14 | 0.63, 0.76, 0.79 | 1.03 | 257 to 262 | 492 to 515 |
| unet | 0.37, 0.46, 0.46 | 0.39, 0.41, 0.49 | 0.88 | 92 | 292 to 299 |
| vit | 1.53, 1.56, 2.21 | 1.60, 1.64, 2.09 | 1.06 | 198 to 204 | 404 to 418 |

The geometric mean is 0.99. Only for `gqa_lm` do the ranges not overlap, so it and perhaps `recommender` seemed slower. [A profile](cpu-step.md#what-rounding-every-product-costs) later found no such cost.
The code is larger, which shows in `process_bytes`. XLA's CPU compiler fuses a little differently, so `peak_bytes` moves by up to 3%.

## On GPUs

These figures are from XLA's compiler for the H100, on JAX 0.10.2, and nothing was run. The step is the 18B decoder's on 64x8.

| | Without the select | With it |
|---|--:|--:|
| fusions | 790 | 804 |
| selects | 97 | 382 |
| roofline over the kernels that are not matmuls, s | 1.31 | 1.31 |
| roofline of the step, s | 3.10 | 3.10 |
| memory, GB | 29.72 | 29.72 |
| planning, core-seconds (one run) | 22.5 | 24.0 |

So the selects stay inside the fusions. We had assumed that GPUs need them as CPUs do. The PTX shows that this release of XLA already writes `mul.rn`
and `add.rn`, which `ptxas` may not fuse. XLA does not promise that, and a GPU's elementwise kernels wait for memory, so every platform gets the select.

# Planning float8

Every step time here is predicted for H100s. No float8 step has run on a GPU.

## The problem

A cast to an 8-bit float counts as a [decision](../docs/internals/numerics.md), which the backward pass may not take again. So a plan had to save every
8-bit operand of every layer. torchao's tensors were refused altogether.

## What we chose

`MultiplyInFloat8` is a rewrite, and not one of the passes that always run. So it is in the stored plan, and runs that have begun keep their program.

| Step | Why |
|---|---|
| A cast that reaches only dense matmuls, through moves and scales, is renamed to `quantize`, which decides nothing | A flipped last bit moves one term of a sum by one step. So does another order of the sums before it, on any mesh |
| Equal quantizers within a phase are merged | q, k and v each quantized the same input |
| Weights are quantized ahead of the loop over layers, all rows at once | See below |
| A PyTorch tensor that only wraps others dispatches by itself, and `_scaled_mm` has a translation | That is all that torchao's recipes `tensorwise` and `rowwise` need |

**The first version gathered wide.** With only the renaming, the gather inside a machine was in 8 bits. The one between machines stayed in bfloat16,
since only a loop's own inputs are fetched a layer ahead, and the maximum of a weight stood between. Hoisting made both narrow.

**torchao's layers could not be recomputed at first,** and the 70B's estimate was 682 GB. Its backward pass takes the largest magnitude of each gradient, and clamps it.
The analysis of rounding takes whatever feeds a nonlinear function for an activation, so it saw two copies meet everywhere, and saved them all. It now knows the
operations that fit an operand to 8 bits. The example in JAX had escaped, because its scales are powers of two.

With a scale for each row, the 70B in JAX takes 1.22 times its flops at 750 TFLOP/s, on 512 devices with 16,384 tokens each. Through torchao it takes 1.43 times.

**Not chosen: float8 by a flag.** It changes the results, so `meshcut check` would have nothing to compare with.

## What is left

- Scales for blocks of 128 cannot be applied after a matmul, and XLA has no such kernel for H100s. That recipe multiplies in bfloat16, and gains nothing but narrow gathers.
- A scale for a whole activation, or for its columns, [rules out](gpu-gaps.md#float8) microbatches and stages.
- torchao is in an extra of its own, `dev-float8`. `make test` installs it into a folder of its own, for the one test that runs `meshcut check benchmarks/large/small_torchao.py`, which compares its recipes with eager PyTorch.
- torchao triples the operations that are recorded. [Another entry](published-plans.md) has the times.

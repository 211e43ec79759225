# Plain attention got cuDNN's rounding on GPUs

**Found by** a review of the limits that the manual listed.

**How it showed.** In an emulation of cuDNN, the queries' gradient was 40% to 63% off for a head with a sink or with offsets, and the plain code's under 1%. The manual's advice, to compute in float32, did not avoid it.

**Cause.** Fused 16-bit attention was lowered to cuDNN, which derives each row's mean gradient from the rounded result.

**Fix.** GPUs run the loop over blocks, as TPUs do, and the code around cuDNN is deleted. A job that calls cuDNN itself still gets it. Correcting cuDNN's gradients would need a sweep of our own over all the scores,
and would not mend [its NaNs](k07_cudnn_moves_nans.md). A kernel of our own in Pallas could win the time back, but could not be tested without a GPU.

**Test.** `tests/accelerators/test_exact_attention.py`.

**Cost.** It is large. These are estimates from modules that XLA compiled for H100s (`benchmarks/gpu_floors.py`), and nothing was timed. They leave out the host's read of a condition for each block.

| | With cuDNN | With the loop |
|---|--:|--:|
| One layer's causal attention in the 18B decoder, with its gradient | 2.4 ms | 33 ms |
| The 18B decoder's step, on 512 GPUs | 1.74 s | 3.24 s |
| The 1B decoder's, with sequences of 8,192 | 0.55 s | 2.32 s |
| The mixture of experts' | 0.124 s | 0.277 s |
| The smallest plan for one layer with 16 heads and 4,096 positions | 159 MB | 155 MB |

All three jobs still fit their caps. We had guessed a factor of 6 by counting passes over the scores, but slices and the matmuls' operands take as much again. The planner now prices a flop of fused attention on accelerators at 20, where it had 1.5.

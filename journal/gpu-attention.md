# Attention kernels for GPUs

**The problem.** Since [plain code lost cuDNN](bugs/k06_cudnn_rounds_plain_attention.md), attention on GPUs was a loop of plain operations. In the compiled modules it was half of the 18B step and three quarters of the 1B's,
with a read by the host for every block. **We had a GPU only at the very end, for 150 s.** So all but [the last section](#on-one-h200) are estimates, and errors that were measured on CPUs.

## Which code may have cuDNN

We had taken cuDNN away because FlashAttention's backward pass takes each row's mean gradient from the rounded result. But we had compared it only with code whose softmax is in float32.
These are errors of the queries' gradient against float64, in percent, for causal bfloat16 attention on 4,096 tokens ([all of them](../benchmarks/results/gpu_attention_exactness_on_cpus.txt)). Flash's arithmetic is imitated.

| Heads | Plain bfloat16 | Flash | Float32 softmax | The loop |
|---|--:|--:|--:|--:|
| Ordinary | 0.70 | 0.25 | 0.52 | 0.24 |
| One key takes 99% | 26 | 13 | 0.52 | 0.24 |
| Keys offset by 16 | 22 | 4.8 | 5.5 | 2.7 |
| SmolLM2's worst of 270 | 9.7 | 2.6 | 1.2 | 0.71 |

So a softmax in bfloat16 loses nothing by cuDNN, and PyTorch's `scaled_dot_product_attention` is such a kernel on one GPU anyway. Those two get cuDNN. The rest needs the loop's arithmetic at a kernel's speed.

cuDNN gives a hidden key no weight. We allow it only masks under which every query sees a key and every key is seen, so no row is empty and no NaN is wholly hidden.
It still differs from plain code if a row's scores sink to a fill of -1e4. Scores in bfloat16 are 64 apart there, so the code's own softmax is noise.
A `cond` that falls back to the loop would close that gap, for a read by the host in every call and the loop's memory in every plan. We did not build it.

## The exact kernel

| Design | Matmuls, where 7 are counted | Why |
|---|--:|---|
| Store what rounding took from the result (`benchmarks/gpu/hopper_attention.py`) | 9 | It needs a second array of the result's size from the forward pass: 4 GB in the 18B step, which displaces as much recomputation as it saves. |
| Sweep with a rough mean, and also sum the weighted keys to correct by | 10 | Worked out on paper only. Heads of 256 have no registers for a second sum, and under a cap the rounding of the leading key no longer cancels. |
| **Sweep the keys once more for the mean** | 11 | Chosen. It is the loop's arithmetic, for every form, and needs nothing from the forward pass. So any forward kernel goes with it. |
| Pallas's Triton backend (`triton_attention.py`) | 9 | It would serve the A100 too, but JAX is removing that backend. |

The first design is the one to time first on a real GPU. It should be up to 18% faster.

**What is hidden is a matter of data, not of code.** Each tile of queries gets the span of blocks that it must visit, and the run of those that need no mask. XLA computes both from the ranges' minima and maxima.
A sequence with a NaN, or whose norms allow a score near the fill, simply gets all its blocks, and so does a tile with an empty row. The masked path then applies the fill as the code does.
So there is no fallback and no branch, and documents need not be sorted or contiguous. The norms cost one more read of the operands.

We dropped three things from the prototype:

- **Its fused multiply-add before the exponential.** With scores of 2e9 the largest one, less the rounded maximum, overflows. That is [a bug that we have had](bugs/attention_with_huge_logits_is_nan.md). Subtracting first costs one instruction a score.
- **Turns between the two warpgroups, and the forward softmax's overlap with a matmul.** The forward pass is 2 of the 11 matmuls, and these were the barriers that we could least test.
- **Centring the keys.** The loop does not, and it is wrong under a cap or a sink.

Code that keeps the weights or their gradients in float32 gets them in two bfloat16 parts, for one more matmul each. Without that, asking for float32 scores would have meant the loop.

## How it was tested without a GPU

- It compiles to machine code for H100s under JAX 0.10.2, 0.11.2 and 0.12.2, and `ptxas` serialises no matmul. Under JAX 0.10.2, heads of 128 spill 44 bytes a thread, heads of 64 and of 192 none, and heads of 256 with a cap 1.5 kB.
- JAX's interpreter runs matmuls synchronously, and cannot run this kernel under JAX 0.10.2. Under 0.11.2 it agreed with the loop on one causal case, and found that the fetching warpgroup left barriers unobserved.
- So `tests/support/hopper.py` emulates it, with every copy and matmul as late as the hardware may make them. It checks the arithmetic and the barriers' protocol. It knows nothing of layouts, swizzles or the compiler.

JAX 0.12.2 at first broke both kernels, and only a trial by hand showed it, since the tests compile for GPUs under the oldest JAX alone. Its Mosaic refuses a store of partial sectors unless told otherwise.
Its XLA refuses cuDNN's call without a GPU or the library, so the certifying compiler gives the call another name. On one module that gave the very bytes that 0.11.2 gives.

That leaves real risk, which is why **a run tries each kernel before it relies on it.** The trial is a StableHLO module that is lowered with the step, so whoever runs it needs none of the compiler.
It runs in a child process, because a wrong barrier hangs and a wrong address kills the CUDA context. It also reads cuDNN's real workspace, which is the one part of the memory bound that no compiler knows without a device.

## Estimates

From `benchmarks/gpu_floors.py`, in seconds. Only the kernel changed between the first two columns.

| Job | The loop | cuDNN | Tuned JAX |
|---|--:|--:|--:|
| 18B decoder, on 512 GPUs | 3.239 | 1.739 | 1.668 |
| 1B decoder with sequences of 8,192 | 2.315 | 0.551 | 0.540 |

With the other changes of 0.3.0 they are 1.727 and 0.543 s. **The 18B step misses our aim of matching tuned JAX.** Of its 0.243 s outside matmuls and attention, about 0.05 s are checksums of messages, and about as much
goes to adding gradients in a fixed order in float32. JAX's sums happen inside NCCL, which this estimate counts as free.

The planner prices cuDNN at the 353 TFLOP/s that [its deterministic mode once measured](first-gpu.md). The exact kernel is priced at 11/7 of the time of cuDNN's fastest mode, which is a guess.

## On one H200

[These results](../benchmarks/results/gpu_kernels_h200.txt) are from one run, with JAX 0.11.2 and cuDNN 9.19. We had changed nothing since the emulator.

- **The exact kernel ran at the first try,** in all 13 cases: windows, documents, grouped heads, a cap, sinks, a length of 1,000, and heads of 64 to 256. It gave the same bits twice, and was within 0.25% of the loop.
- It reaches 361 TFLOP/s on causal heads of 128, where deterministic cuDNN has 392 and the loop 36. Its 11 matmuls thus run at 567, against up to 769 for cuBLAS in the same run.
- **Our guess that cuDNN is the faster wherever it applies is wrong for windows.** Its deterministic backward pass clears and reads all the scores, so it took 8.2 ms where the exact kernel took 3.4. That version fails the trial anyway. We could not time 9.25.
- **The trial did its work.** It found cuDNN's workspace to be 8.6 GB where the plan had 604 MB, and the run was planned again with the exact kernel. The first step ended 39 s after the command.
- The 1B step took a median of 532 ms. The GPU was busy for 515 ms of the profiled step's 517: 177 in attention, 241 in matmuls and 97 in the rest. The model's flops need 309 ms at 769 TFLOP/s.
- **The prices are too high, and we have not yet changed them.** The exact kernel costs 1.66 matmul flops where the planner has 2.05, and the step was predicted at 0.64 s.
- Heads of 256 reach only 242 TFLOP/s, since the keys' and the values' gradients take a kernel each.

The prices are now the measured ones, and a window gets our kernel where there is one.

**Code that may have cuDNN need not pay for the second sweep.** The kernel called `flash` takes each row's mean from the rounded result, and so runs 9 matmuls for 11. A tile with an empty row, a NaN or a score over 256 still sweeps,
which its span tells the kernel, so every edge keeps the code's behaviour. It is priced as the exact kernel until it has been timed.

Its first version gave the padding after the last query that query's statistics. If all of its scores were under -88, the padding's weights overflowed, and the values' gradient was NaN. Padding now gets no weight.

**Biases and arrays as masks** no longer mean the loop. The kernels read their part of each from the device's memory, and the kernel for the keys reads a transposed copy. An array's blocks are skipped, or left unmasked, like a range's.
They compile under JAX 0.10.2, 0.11.2 and 0.12.2, and agree with the loop in the emulator. They have not been timed, and are priced as if they had neither.

The machine was gone before tuned JAX, compiled PyTorch, and the kill and the pause could run.

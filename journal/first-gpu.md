# The first run on a GPU

**The problem.** Every figure for a GPU was an estimate, and the GPU workers had only been rehearsed on CPUs. We were lent one H200 for about a minute, and could not get it back.
It had driver 580.178, JAX 0.11.2 for CUDA 13, cuDNN 9.19 and Python 3.12. Meshcut's Python was that of 10749c69. Each figure below is from one run.

## Training worked at the first try

    meshcut train examples/decoder.py --set size=small --target h200 --memory 4GB --mesh data=1,model=1 --steps 60 --commit-every 10 --trust-network --run-dir DIR

It committed step 60, with no failure and exit code 0. The job is in float32, and its attention was fused.

| Step | Loss on the H200 | On four CPU workers | Relative difference |
|--:|--:|--:|--:|
| 1 | 9.546385 | 9.546303 | 8.6e-6 |
| 2 | 8.017239 | 8.017159 | 9.9e-6 |
| 60 | 5.895255 | 5.895247 | 1.4e-6 |

The last gradient norms were 0.55648 and 0.55622. The first step ended after 14.9 s, from an empty cache. The plan had 1.01 GB for the device, and the worker held 2.1 GB of the host's memory, where 9.6 GB are allowed for.

**The prediction was far off.** The median step took 26.7 ms, against a predicted 7.9, and the worst took 0.8 s. We have no profile. The run was saving almost all the time, its kernels are small,
and each step waits for a batch and a grant from the host. Any of these may be the cause.

## The kernels are slower than the estimates assume

These are plain JAX at the 18B decoder's sizes, as means of 20 calls. "Pinned" has the options with which Meshcut asks XLA for the same bits every time. Three calls of each gave equal bits, with either set of options.

| TFLOP/s | Assumed | Default options | Pinned |
|---|--:|--:|--:|
| A weight's gradient, from bfloat16 into bfloat16 | 750 | 672 | 682 |
| The same into float32, as Meshcut computes it | 750 | 615 | 606 |
| cuDNN's causal attention, forward and backward, on 4,096 tokens | 500 | 459 | 353 |

- XLA's cost model is wrong about matmuls into float32. They are 11% slower, and not the many times that made it predict 26 s for the 18B step.
- **We had guessed that float32 results and determinism are free, and they are not.** With these rates in place of the assumed ones, [the 18B step's parts](gpu-module.md) add up to 1.98 s for Meshcut and 1.83 s for tuned JAX.
  That is a ratio of 1.08, where the estimate says 1.04. It is still an estimate, which keeps the H100's memory speed.
- We left the planner's rates as they are. One shape on one card, with an older cuDNN than Meshcut asks for, is too little to change every plan by.

## The doctor stopped at cuDNN

`meshcut doctor` found the GPU, and then refused cuDNN 9.19 with the command that upgrades it, as designed. So its other checks did not run.

## Still never run

Recovery from a fault, a second run with equal bits, bfloat16 training, cuDNN's attention inside a Meshcut step, NCCL, and any large model.
Our first command had lacked one of Meshcut's dependencies, and we had not put the other runs into the same script.

## A second attempt

For 0.3.0 we prepared [the scripts](../benchmarks/gpu/README.md) that would measure the attention kernels, grouped matmuls, the 1B step beside tuned JAX and compiled PyTorch, and a kill and a pause.
**No GPU could be had, so nothing was measured, and no rate has changed.** The attention loop's price of 20 matmul flops is still an assumption, and it decides most of [the predicted utilisation](model-flops.md#the-twenty-large-jobs).
[The prototypes' errors on CPUs](../benchmarks/results/gpu_attention_exactness_on_cpus.txt) come from Pallas's interpreter.

We later had one for 150 s, which timed [the attention kernels and one step](gpu-attention.md#on-one-h200). Nine more requests after that were all refused. So tuned JAX, compiled PyTorch, a kill and a pause, the flash kernel
and a mixture's step are still unmeasured. `benchmarks/gpu/measure.sh examples LOGS coarse step peers faults experts` runs them.

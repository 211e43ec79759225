# Models that nobody had tuned

**The problem.** PyTorch's LSTM took 2.3 times as long as its best peer, and a recommender 5 times. The target was to be 1.3 times as fast as the best peer on every model of `benchmarks/zoo`.
**By the medians of [the last runs](../benchmarks/results/cpu_steps_0.3.0.txt), that is met for five of thirteen:** the GRU, ConvNeXt, ResNet-50, Mamba-2 and ViT. Mixtral, MobileNet, LoRA and both recommenders are slower than their peers.

## The first runs beside the peers

`zoo_steps.py` ran on eight cores of a virtual AMD EPYC with AVX2, beside three other such groups. Each figure is the speed-up in one round of turns, and the losses agreed.
Rounds were 2 to 9 s, so a slow model has only a step or two in each. The second host was overloaded: its cores waited 1,245 s in all, against 121 s. Its figures are rough, and steps varied by up to 3 times.

| | First host, before the pool's kernel and the joined sums | Second host, with all changes | Peers tried |
|---|---|---|---|
| GRU, three layers | | 1.47, 1.49, 1.50 | eager, DDP |
| ConvNeXt | 1.31, 1.37, 1.44 | | all four |
| BERT | | 1.25, 1.45, 1.46 | eager, DDP |
| ResNet-50 | 1.26, 1.28, 1.21 | 1.24, 1.10, 1.45 | DDP, compiled; eager on the first |
| LSTM | | 1.21, 1.26, 0.91 | eager, DDP |
| ViT | 1.07, 1.21, 1.17 | | eager, DDP, compiled |
| Mamba-2 | 1.27, 1.05, 1.15 | 1.28, 1.14, 1.08 | all four; eager on the second |
| Mixtral | 1.02, 1.14, 1.21 | 1.00, 1.03, 1.40 | all four; eager and DDP on the second |
| SmolLM2's shape | | 1.03, 1.11, 1.31 | DDP |
| The same with LoRA | | 0.86, 1.01, 0.91 | eager, DDP |
| MobileNetV2 | 0.86, 0.84, 0.78 | 0.63, 0.70, 0.64 | DDP, which normalises each share by itself; eager and compiled on the first |
| Recommender, `sparse=True` | | 0.60, 0.86, 0.72 | eager, DDP, compiled |
| The same, dense, beside the sparse peer | | 0.23, 0.36, 0.41 | eager |

## Each change by itself

These are single runs on four cores of a busy Xeon, or one core for a kernel.

| Change | Before | After |
|---|--:|--:|
| Recurrent layers as scans: the LSTM's step | 1.33 to 1.42 s | 0.59 s |
| Storing a scan's row before it is cut into gates: 48 cells | 18.1 ms | 3.4 ms |
| Depthwise convolutions along channels, with gradients: 7x7 on 32x32; on 8x8; 3x3 on 8x8; on 32x32 | 11.5; 14.4; 7.6; 10.9 ms | 6.1; 2.2; 3.3; 8.6 ms |
| The same: MobileNet's step, together with the changes that landed beside it | 0.45 s | 0.33 s |
| A max pool and its gradient, by a kernel | 23.8 ms | 7.5 ms |
| Summing images of 32x32 as one row: a plain sum; a fused one | 1.15; 2.20 ms | 0.40; 0.59 ms |
| Updating only the looked-up rows: the recommender's step | 0.27 s | 0.12 s |
| Also a simpler condition, and no search for NaNs in the other rows | 0.12 s | 0.10 s |
| Also `sparse=True`, which needs no condition | 0.10 s | 0.08 s |
| The jax engine on a job of two large matmuls, where the native one takes 1.45 s: fewer reports | 2.13 s | 1.80 s |
| Also waiting for a matmul behind its transposes, timed with the failed trial below | 1.80 s | 1.58 s |
| 2,000 frozen leaves, native: no search for NaNs; then no results either | 47 ms | 31 ms; 2.6 ms |
| The same on the jax engine | 63 ms | 5.1 ms |

Storing long chains of sums now serves only recurrences that are unrolled by hand. It has a test of the code's size, and was not timed.

## Rows of a table

Adagrad leaves an idle row alone only if its sum of squares is not negative or NaN, and the rate is finite. Trusting `init` would miss a loaded state, so the step checks, and a loop of one trip updates the other rows if that fails.
The check reads all the sums, at 0.8 to 2 ns each, which is most of the dense recommender's step. Carrying its answer from step to step, as is done for NaNs, would remove that.
`sparse=True` means that idle rows stay, so it needs no check. `SparseAdam` needs to know rows that were touched with a zero gradient, and is refused. The rewrite is off on accelerators, where it is untimed.

## The loader's share of the cores

We had looked only at the workers. But the sparse recommender's workers were busy for 31 ms of a step that took 57, on four cores of a busy Zen 5. Counting each process's time showed why: **the batch loader took 97 ms of processor time a step.**
After each copy of a tensor of over 32,768 elements, PyTorch's OpenMP threads spin, and they do so on the workers' cores. The tests have always set `OMP_WAIT_POLICY=PASSIVE`, so none of them saw it.

| Option | The loader, ms a step | |
|---|--:|---|
| As it was | 96 to 98 | |
| `OMP_WAIT_POLICY=PASSIVE` for every process that Meshcut starts, unless the user sets it | 31 | Chosen. The threads and their order of sums stay, and so do the bits |
| `OMP_NUM_THREADS=1` | 31 | A `batch` that sums would give other bits, and heavy preprocessing would lose its threads |
| Passive, and `pure=True` | 13 | Not a default, since it drops the check of each step |

These are steps in seconds, from three rounds in turns on eight cores of the EPYC with AVX2. "Spinning" is the same build with an empty `OMP_WAIT_POLICY`, which gives OpenMP's default.

| | Spinning | Passive | Gain by itself | Passive and pure | The best peer |
|---|---|---|---|---|---|
| Sparse recommender | 0.207, 0.172, 0.158 | 0.173, 0.148, 0.144 | 1.19, 1.16, 1.10 | 0.166, 0.142, 0.139 | 0.113, 0.102, 0.110 |
| Dense recommender | 0.181, 0.199, 0.148 | 0.161, 0.158, 0.130 | 1.13, 1.26, 1.14 | | 0.102, 0.107, 0.090 |
| MobileNet | 0.598, 0.457, 0.446 | 0.557, 0.418, 0.416 | 1.07, 1.09, 1.07 | 0.543, 0.406, 0.387 | 0.512, 0.376, 0.355 |
| ViT | 0.419, 0.422, 0.452 | 0.403, 0.393, 0.434 | 1.04, 1.07, 1.04 | | 0.478, 0.541, 0.574 |
| LoRA, whose batch is too small for threads | | 4.18, 2.55, 2.53 | | 2.38, 2.05, 1.92 | 2.21, 2.19, 2.17 |

**LoRA's gap is the check of each step,** and not its matmuls, as we had guessed. The check of 30 layers took the loader 0.55 s on the Zen 5. With a worker on every core it takes that from one worker, for which all wait, so nearly all of it adds to the step.
Spread evenly over eight cores it would cost an eighth as much, and LoRA would about equal its peer. Moving the loader from core to core, or lowering its priority, was not tried: a `DataLoader`'s workers would inherit the affinity, and a starved loader might count as stuck. The slow first round was not traced.

The recommender's few slow steps are now explained too. The first fill of each of the two slots took about 1 s in page faults. An audited step took 0.4 to 0.5 s, or eight ordinary ones, since it copies and hashes tables that a step hardly touches.

## What stands in the way

- **LoRA** spends 76% of its step in matmuls at 103 GFLOP/s, where the best shapes reach 118. With all else free it would gain 1.3 times on itself.
- **The LSTM** has 39 GFLOP a worker, or 0.39 s at 100 GFLOP/s. Its matmuls in the loop reached 60 to 67, since 32 rows share each read of 4 MB of weights.
- **MobileNet** has 4.7 GFLOP a worker, or 0.05 s. Its step has 145 collectives, mostly for batch norms that DDP does not share, and 14% goes to transposes around depthwise convolutions. Channels last throughout would remove those.
- **The sparse recommender** has 13 ms of matmuls. Every worker sorts all the indices, and the list has a place for each lookup, though under Zipf's law most repeat. By XLA's profile on four workers, the rows' gathers, scatters and sorts take about 26 ms beside 14 ms of matmuls, and no kind of operation among them takes over 5.
- **BERT, SmolLM2 and Mixtral** were not profiled. SmolLM2's 2,048 tokens need about 1.7 TFLOP, or 2.2 s at the cores' peak of 0.77 TFLOP/s. Its step takes 3.7 to 4.4 s, and 1.3 times its peer would be 3.3 to 4.0. It pays for the same check as LoRA.
- **The jax engine** still copies each large leaf, since the reshape to a stack of one ends the loop that updates it.

## What failed

- Storing both sides of that reshape only moved the copies.
- A transposed result changed the order of a later convolution's sum, which saw through it. So readers are rewritten first.
  It also reordered XLA's sum for a bias's gradient, so a run of 0.2.0 resumed with other bits. Such runs now keep the old code, by their revision.
- The pool's first kernel was scalar, and took 12 ms for its mispredicted branches, against 3 ms with vectors.
- We blamed the bags' offsets for the recommender, and the two stages of a batch norm's sum for its slowness. Neither was the cause.

# Figures that the manual used to give

The README had grown to 4,200 words, with figures from five commits side by side, and a reader could not tell which of them described the code
at hand. The manual now gives [only current figures, once](../docs/figures.md). This entry keeps the tables that it dropped, as they stood at 147b22a5,
because some of their rows are in no other entry.

The manual's table of plans was made again for that page, by `benchmarks/plans.py --without-jax` at 147b22a5. JAX's column is still that of [plans.md](plans.md).

## From the README

The model is `examples/decoder.py`, with only its weights and batch annotated. "Expert" is JAX's partitioner with the best extra
constraints that we know of.

**Plans** for the true step, 18.2B parameters on 512 devices of 32 GB. These are predictions: compiled, not run. Meshcut's figures in the second table
were [made again](plans.md#the-readmes-figures) at 7c5ea0bd, on JAX 0.10.2.

| for each device and step, on 64x8 | JAX, same annotations | JAX, expert | Meshcut |
|---|--:|--:|--:|
| sent | 12,541 GB | 108.7 GB | 121.2 GB |
| held, on CPUs | 876 GB | 25.1 GB | 28.0 GB |

Meshcut sends the shares of a bfloat16 sum in float32, and JAX rounds each to bfloat16. With float32 shares the expert's plan would send about 145 GB.
No other sharding of that step could be more than 1.1% faster by the planner's costs, and every plan states such a bound.

**Models as they were written** all fit the same mesh and cap, with no checkpoint added. MaxText keeps its own. The planner minimises
time, and on the default target arithmetic is dear. So it prefers microbatches to recomputation: the decoder is predicted to take 12% less time
with them, and sends over four times as much. If your links are slower than the target says, measure them, or give
`--microbatches 1`: the decoder then sends 121 GB.

| sent by each device in a step | | | |
|---|--:|---|--:|
| the decoder, scanned or unrolled | 564 or 576 GB | MaxText Llama 8B, plain or flash attention | 40.6 or 42.5 GB |
| the decoder, with sequences of 32,768 | 1,007 GB | MaxText Llama 70B | 623 GB |
| Hugging Face Flax Llama 8B | 146 GB | MaxText Mixtral, dense or sparse | 76 or 332 GB |
| Hugging Face Flax Llama 70B | 2,703 GB | MaxText 8B, with sequences of 32,768 | 115 GB |
| Hugging Face Flax T5, 11B | 466 GB | Hugging Face Flax Whisper, widened to 4,096 | 91 GB |

**Fuzzed models** are compared with one device under random meshes, caps and flags. In the [last seven campaigns](model-fuzzer.md#campaigns-with-the-later-kinds-of-model),
1,334 models gave one wrong answer, which is fixed, false refusals in four and 22 compiles that ran away. Plain JAX could not run ten of them. The largest campaign, of 550 models at c833ffb8,
had that wrong answer, one false refusal and eight runaways. Each fix to the compiler began a new campaign, so only 178 models have run on the final one.

**Planning** the 18B decoder takes 8 to 10 s on four busy cores, and 20 s if its layers are unrolled in Python. Transformers' Llama 8B takes 31 s, and its 70B 48 s. Most of these [miss our targets](planning-time.md#back-under-the-release).
Plain dense models of 8B to 123B on H100s are [predicted](large-models.md#the-twenty-jobs) at 1.7 to 2.2 times their arithmetic at 750 TFLOP/s, and dropless mixtures of 30B to 235B at 2.6 to 4.0.

**On accelerators** the decoder fits 32 GB on V100, A100, H100, TPU v4 and TPU v6e, by their own compilers. These are estimates, by XLA or a roofline,
against FSDP, which was the best of three expert styles. Nothing was run. **Well-tuned JAX is estimated to be faster,** on H100 by about what Meshcut's checksums and
float32 sums cost. Other models are within 2% to 9% of it there, but a mixture of experts is not. The TPU's rows are without fused attention.

| | Meshcut | JAX, expert | ratio |
|---|--:|--:|--:|
| H100, a roofline over the compiled kernels, in seconds; Meshcut gets plain code, and JAX cuDNN's attention and its best choice of what to keep | 1.74 | 1.67 | 1.04 |
| H100, GB sent | 145.1 | 108.3 | 1.34 |
| TPU v4, 10^9 cycles; JAX is not tuned | 12.86 | 10.71 | 1.20 |
| TPU v4, GB sent; JAX is not tuned | 142.2 | 144.7 | 0.98 |

**The main job on 512 workers**, on 64 virtual machines, with no flag but the measured links. Meshcut chooses 16 pipeline stages. These figures were recorded in 11ca91f. Step times are from three runs that
alternated with an earlier commit, 3c9765a; the other rows are from one run. Answers were checked, and the run with faults ended with the same bits. [The journal](stages.md) has every run. The plans and the runtime's checks have since changed, and have not been timed again at this size.

| | 11ca91f | 3c9765a | target | |
|---|--:|--:|---|---|
| mean step, on the machines' own links | 0.95 s | 1.46 s | 1.5 times as fast | met, narrowly: 1.54 |
| median step, at 100 MB/s a machine | 1.47 s | 3.74 s | 2 times | met: 2.5, worst 2.4 |
| median step, at 45 MB/s | 2.50 s | 8.93 s | 2.5 times | met: 3.6, worst 3.5 |
| slowest 1% of 200 steps over the median, with commits | 1.40 | | 1.25 | **missed** |
| time lost to a worker, a machine, and the leader's machine | 2.8, 8.8, 9.5 s | | 2, 8, 8 s | **missed** |
| export of 573 MB | 9.6 s | 93 s | 10 s | met |

**Runs** of version 0.1.0 at scaled-down sizes, with one CPU worker to a core on AMD EPYC virtual machines (the other examples: a Xeon). They are noisy,
so trust the ratios. Times are medians of three alternating runs, and every run's answers were checked. A figure marked (1) is from
one run of an earlier version.

| | Meshcut | JAX, expert | target | |
|---|--:|--:|---|---|
| step, 16 workers on one machine | 1.14 s | 2.70 s | 1.7 times as fast | met: 2.4, worst 2.1 |
| share of the cores' matmul limit | 61% | | 70% | **missed**; 58 to 75% |
| step, 16 workers on 4 machines | 1.52 s | 7.78 s | 2 times | met: 5.1, worst 4.9 |
| 11 other examples, against JAX with the same annotations | | | 1.5 times, none slower | met: 7.2, least 2.5 |
| slowest 1% of steps over the median, with saves | 1.12 | | 1.25 | met; worst 1.17 |
| cost of a commit every 10 steps | 0.7% | | 2% | met |
| command to first step, cold | 6.6 s | 18.2 s | 0.75 of JAX's | met: 0.37 |
| the same, with a warm cache | 3.2 s | 6.9 s | 4 s | met |
| crash to the next step's start, 16 workers | 0.12 s | 3.4 s | 1 s | met |
| goodput kept, a kill a minute, 16 workers, a commit every 2 steps | 94.7% | 85.7% | 95% | **missed**; 93.0 to 96.4% |
| goodput kept, [seven kinds of fault in 15 minutes](repeats.md#goodput-with-a-fault-every-two-minutes), 4 workers, with the audit | 91.6% | | 93% | **missed**, in one run |
| goodput kept, a failure every 5 minutes, 512 workers, a commit every step | 97.7% (1) | | 90% | met |
| short jobs an hour | 1,312 | 376 | 3 times | met: 3.5 |
| error of the predicted step after `meshcut calibrate` | 18%; 16% on 64 machines (1) | | 25% | met; worst 29%. On capped links [3 plans of 11 miss](prediction.md), by up to 79% |

![Meshcut 0.1.0 beside JAX on one machine](results.png)

After the redesign, the step on 16 workers took 0.99 times as long as in 0.1.0. The other rows have not been measured again.
The journal has the worse runs and the caveats: [one machine](goodput.md), [many machines](cluster.md) ([again](streams.md)),
[plans](plans.md) and [faults](promise-checks.md). benchmarks/ measures them again.

## From the page on accelerators

`python benchmarks/accelerators.py` prints these, for 512 devices under a cap of 32 GB. Each cell has `peak_bytes` and then `sent_bytes`,
in GB. The bytes counted from the exported module agree with `sent_bytes` to 0.01 GB in every cell.
These plans do not fuse attention, and MaxText's has partial sums in bfloat16, so the script now prints other figures.

| job | `v100` | `a100` | `h100` | `tpu-v4` | `tpu-v6e` |
|---|--:|--:|--:|--:|--:|
| `decoder` | 24.3, 146 | 31.5, 146 | 31.5, 147 | 24.2, 139 | 27.7, 146 |
| `decoder`, no checkpoint | 28.4, 205 | 22.0, 226 | 26.1, 214 | 28.9, 133 | 31.2, 784 |
| `gqa_lm` | | | 29.8, 177 | 30.2, 201 | |
| `moe` | | | 9.1, 23 | 12.4, 9 | |
| `vit` | | | 17.1, 91 | 24.1, 73 | |
| MaxText 8B | | | 14.7, 44 | 29.1, 37 | |

On TPU v4 the decoder with unfused attention takes 12.86 billion cycles of arithmetic and sends 142.2 GB. Untuned FSDP in JAX takes 10.71 billion and sends 144.7 GB.

## From the changelog: what the fixes between 43807c4 and 66007733 cost

Times are medians of three alternating runs of 43807c4 and ab4c157, on an idle machine with 32 cores. Every pair ended with the same
state digest, except on four machines of the jax engine, where the losses were equal. The rows for four machines are of 43807c4 and b72e954f, and have [their own notes](cost-of-the-checks.md). Each bug's own costs are in [the journal](bugs/README.md).

| | before | after | ratio |
|---|--:|--:|--:|
| **Time:** a step of the small decoder on 16 workers, with a commit every 10 | 0.923 s | 0.953 s | 1.03 |
| a step of the small recommender on an uneven mesh of 9 | 0.682 s | 0.712 s | 1.04, within the noise |
| a tiny step and its commit, in a directory | 9.7 ms | 13.6 ms | 1.41 |
| the same with the log in etcd, which now has TLS | 26.9 ms | 34.7 ms | 1.29 |
| a tiny step on 8 workers of the jax engine | 13.2 ms | 15.1 ms | 1.14, within the noise |
| a step of the main job on four machines of four workers | 1.41 s | 1.31 s | 0.92, within the noise |
| the same at 45 MB/s a machine | 3.18 s | 3.13 s | 0.99 |
| a step of the small decoder on those machines, on the jax engine | 2.45 s | 2.45 s | 1.00 |
| a resume after an edit, if the earlier batches take 20 s to make (b72e954f and 7b6d6779) | 2.0 s | 22.9 s | 11 |
| planning the 18B decoder, for the last fixes alone (8c232e7d and 3fa73701) | 8.8 s | 10.1 s | 1.14 |
| a step of the 18B decoder on H100, by a roofline | 2.47 s | 3.17 s | 1.28 |
| the same on TPU v4, in 10^9 cycles by its compiler | 10.51 | 12.86 | 1.22 |
| **Bytes,** predicted for a device and step of the 18B decoder on 64x8, whose time grows by 0.4% | 89.3 GB | 133.3 GB | 1.49 |
| the same without its checkpoints | 432 GB | 564 GB | 1.31 |
| **Memory** of that decoder | 28.3 GB | 28.3 GB | 1 |

- **Not timed:** bfloat16 on slow links, healing, and `meshcut.jit` in several processes, which now compares each call.
- **Availability:** a commit waits until the leader has seen every copy, so it must reach the agents' ports. A client of etcd must reach a majority.
  Five members rejoin one at a time. Loaders that differ in one bit end a run. A finished run on local disks exits with 1 if it cannot verify its last commit.
  A new cluster of etcd commits nothing until every member has run. A worker that outgrows its bound ends the run. A machine that is briefly paused while cut off aborts in up to 9 s, and not 5.
  A fault with no suspect tries the spare for each machine before the run gives up. Under Slurm, losing the first node requeues the job even if spares are left.
  `submit` leaves a watcher of about 50 MB on the login node until a job of several nodes ends. With a free spare, a step that is too long everywhere ends the run after up to ten deadlines, and not three.
  A run that has committed on several hosts waits while it has fewer devices than its copies have had hosts. A move to a late host costs a commit and a restore. Each try of a faulty one costs a second restore and up to a stall limit,
  and the copies stay where they were until the next, 30 s to 30 min later. With local disks, a new leader writes a missing `commit` event one commit later. A member of etcd with no run may wait some seconds to start.
  Links with a round trip of 3 s abort a step more often: 15 more of 500 simulated slow links did. A run ends with 1 if agents that share a directory show that its copies would all be on one file system.
- **Temporaries:** a step that meets its own maximum stores a few more, and its run needs `--allow-change program` once. So does one with `optax.centralize`. The worst case seen is a `custom_vjp` that clips its gradient,
  in a model with no head: [103 MB in place of 69](bugs/custom_backward_pass_misses_its_own_maximum.md), so a cap that used to fit can be refused. The 18B decoder's plan did not change for these.
  So it is with [like products that are added or subtracted](bugs/shifted_products_miss_a_tie.md): the smallest plan of an antisymmetric outer product grew from 5.4 to 12.5 MB, and Hugging Face's Llama 70B sends 2.8% more.
- **Reading:** a scrub reads kept copies for 2% of the time. Lazy rows of your own are loaded twice until the machines' files are seen to be equal, and a resume makes earlier batches again if a watched file, a setting or a line of the job's code has changed, even a learning rate. That takes as long as loading them all on one machine, and is refused if a Slurm job's time limit is shorter. `--allow-change data` skips it.
  `submit` does it too, before the job does. Parsing the job's own source adds about 4 s to a first start if that is as large as SciPy.
- **Formats and protocols:** both engines' messages carry more checksums, and each `while` or `cond` with a collective adds an all-reduce of 4 bytes. Commits hold hashes of their batches, the log has entries for heartbeats, and its other entries and the messages between processes have new fields. So all machines need
  the same version, and older versions cannot read new runs. The kernels' version is 4: an older run can be exported, and resumes with `--allow-change`.
  The newest fields are a placement's `spread` and `next_spread`, a commit's `syntax`, `later syntax` and `import` items, a program's `named_modules`, one in an agent's status, and one in a Slurm allocation's record. Members of `meshcut etcd` have one more request, so restart all of them on the new version.
- **Defaults:** etcd has TLS, the jax engine's ports take the secret, and a path that another user controls is refused, even if the job's own code opens it. Workers inherit no preloaded allocator but jemalloc. An etcd without TLS, or several GPUs, need `--trust-network`.

## The step on CPUs, beside eager FSDP2

These were whole runs of 0.1.0. The peer was not compiled, so the ratios flattered Meshcut.

| | Hardware | Meshcut, s | FSDP2, s | Share of the peak |
|---|---|--:|--:|--:|
| float32 | Zen 5 | 1.25 (1.34) | 2.31 (2.49) | 53% (45%) |
| float32 | Zen 3 | 2.44 | 4.01 | 50% |
| bfloat16 | Zen 5 | 0.74 (0.77) | 1.52 (1.75) | 48% (47%) |
| float32, sequences of 2,048 | Zen 5 | 2.62 (2.67) | 5.57 (5.72) | 55% (55%) |
| float32, sequences of 2,048 | Zen 3 | 4.78 | 8.92 | 58% |
| float32, written in PyTorch (`benchmarks/torch_steps.py`) | Zen 3 | 2.61 | 4.01 | |
| the same, in one run on only three cores | Zen 5 | 2.43 | 4.72 | |

## Before 0.3.0 was measured again

Until then the page mixed figures of 0.1.0 with those of several builds on the way to 0.3.0. These are the sections whose figures were replaced or dropped, as they stood at 7a752f39.
The twenty large jobs were planned with attention as a loop, and the recommender's plan sent 0.034 GB before it updated only the looked-up rows.

### Estimates for GPUs

**These are estimates, and nothing was run.** XLA compiled each step for H100s. The time adds up its kernels at 750 TFLOP/s for matmuls, 500 for cuDNN's attention
and 3 TB/s for memory, and counts communication as free. Meshcut is given plain code, and its time includes its checksums and float32 sums. JAX is given
hand-placed shardings, cuDNN's attention and the best of several checkpoint policies. The command is `python benchmarks/gpu_floors.py`, with `meshcut[cuda]` installed.

| Job, with a cap of 32 GB | Meshcut, s | Tuned JAX, s | Ratio | With the waits for collectives, s | Ratio |
|---|--:|--:|--:|--:|--:|
| 18B decoder, on 512 GPUs | 1.750 | 1.667 | 1.05 | 1.829 against 1.894 | 0.97 |
| 1B decoder with sequences of 8,192, on one | 0.505 | 0.536 | 0.94 | | |
| Transformers' Llama 8B in PyTorch, on 512 | 0.724 | 0.682 | 1.06 | 0.791 against 0.816 | 0.97 |
| Mixture of experts, on 512 | 0.173 | 0.090 | 1.92 | 0.246 against 0.299 | 0.82 |

The waits are those of the compiled order, at the links' assumed rates. JAX has XLA's order under Meshcut's options, and its policy was chosen without the waits.
All these jobs get cuDNN's attention.
About 0.1 s of the 18B step is checksums and ordered sums of gradients, which JAX omits or leaves to NCCL. The mixture's plan is a pipeline, which trades arithmetic for communication.

The rates that were measured are lower than those assumed, so time a step before you plan a long run. [The journal](gpu-module.md) says where the time goes.

`python benchmarks/large/table.py` plans [twenty large jobs](model-flops.md#the-twenty-large-jobs) for 16 to 4,096 H100s. These are the planner's predictions, with communication.
The multiple is the step over the time of the model's flops at 750 TFLOP/s, and the MFU is against 989. They were made with attention as a loop, whose speed is assumed.

| Jobs | Multiple | MFU |
|---|--:|--:|
| Seven dense models of 8B to 123B, with sequences of 4,096 or 8,192 | 3.2 to 5.4 | 14% to 23% |
| Three with sequences of 32,768 to 131,072 | 12 to 21 | 3.6% to 6.5% |
| Three with LoRA | 3.3 to 6.9 | 11% to 23% |
| Four dropless mixtures of experts, of 30B to 235B | 3.5 to 9.6 | 7.9% to 22% |
| Three mixtures with a fixed capacity | 3.7 to 13 | 6.0% to 21% |

For example, the 8B model does 2,708 tokens a second on each of 64 GPUs with a cap of 32 GB, and the 70B does 439 on each of 512.

### The step on CPUs

`python benchmarks/cpu_steps.py` trains the small decoder beside the same model under PyTorch's FSDP2 with `torch.compile`. They take turns of half a second, and their losses must agree.
The peak is the rate at which the cores can do nothing but multiply and add. Each figure is the median of three rounds with this version, and the worst is in brackets.

| | Hardware | Meshcut, s | FSDP2, s | Speed-up over FSDP2 | Over 0.2.0 | Share of the peak |
|---|---|--:|--:|--:|--:|--:|
| float32 | Zen 3 | 2.84 (2.93) | 3.90 | 1.35 (1.33) | 1.06 (1.03) | 47% (45%) |
| float32, sequences of 2,048 | Zen 3 | 6.27 (6.61) | 8.17 | 1.30 (1.01) | 1.05 (0.98) | 49% (48%) |
| bfloat16 | Zen 3 | 3.00 (3.14) | not run | | 1.09 (1.06) | 46% (45%) |
| float32 | Xeon | 3.04 (3.09) | 3.48 | 1.15 (1.14) | 1.09 (0.99) | 58% (53%) |
| bfloat16 | Xeon | 1.16 (1.23) | 1.94 | 1.67 (1.58) | 2.47 (2.24) | 8% (8%) |

The Zen 3's rows had eight cores, while other benchmarks loaded the other 24. The Xeon's had four workers on four cores and a cap of 512 MiB, under `benchmarks/turns.py`.
On a processor without instructions for it, bfloat16 saves no time. [The journal](matmul-tuning.md#the-whole-step) says where the time goes.

`python benchmarks/builds.py` compares the examples between two releases. In one round each on the Zen 3, nine took 0.90 to 1.02 times as long as with 0.2.0. Three others were not timed.

`python benchmarks/zoo_steps.py` times PyTorch models beside the best of eager PyTorch, DDP and `torch.compile` that was tried, on eight cores of the Zen 3.
These speed-ups are rough: a round had only a few steps, and a star marks an overloaded host. [The journal](untuned-models.md) has each row's peers.

| Model | Three rounds | Model | Three rounds |
|---|---|---|---|
| GRU* | 1.47, 1.49, 1.50 | Mixtral | 1.02, 1.14, 1.21 |
| BERT* | 1.25, 1.45, 1.46 | SmolLM2's shape* | 1.03, 1.11, 1.31 |
| ConvNeXt | 1.31, 1.37, 1.44 | The same with LoRA* | 0.86, 1.01, 0.91 |
| ResNet-50 | 1.26, 1.28, 1.21 | MobileNetV2 | 0.86, 0.84, 0.78; 0.63 to 0.70* |
| LSTM* | 1.21, 1.26, 0.91 | A recommender with `sparse=True`* | 0.60, 0.86, 0.72 |
| ViT | 1.07, 1.21, 1.17 | The same, dense, beside the sparse peer* | 0.23, 0.36, 0.41 |
| Mamba-2 | 1.27, 1.05, 1.15 | | |

A round of sampling, scoring and training under `meshcut.open` is compared here with plain `jax.jit`, which saves nothing. These are medians of five turns on four cores of the Zen 3,
from `python benchmarks/open_rounds.py`. [The journal](open.md#speed) has the ranges.

| Model | `open`, ms | `jax.jit`, ms |
|---|--:|--:|
| 34 MB of weights | 103 | 93 |
| The GRPO example, which is far smaller | 25.8 | 11.2 |

`python benchmarks/open_weights.py` streams 1 GiB of weights from four workers on an EPYC. `run.weights()` brings 0.96 GB/s of the state (0.87 to 1.09 in three runs), and 0.93 if it rounds to bfloat16.
The encrypted transport alone carries 1.89 GB/s.

### A fine-tune's start

With a warm cache, `python benchmarks/pytorch/starts.py` takes 32 s (30 to 33 in three runs) to the end of SmolLM2-135M's first step, on eight cores of that EPYC. Eager PyTorch takes 8.3 s. [The journal](pytorch-start.md) says where the time goes.

### Generate

`python benchmarks/generation/tokens.py` has SmolLM2-135M generate for 8 rows in float32, on two workers and in eager PyTorch by turns. Both had the same two cores of an EPYC whose
other cores were all busy. A token's time is a whole call's over its tokens: the median of three calls, with the worst in brackets.

| 128 tokens | A token, ms | Eager, ms | The first call takes longer by, s |
|---|--:|--:|--:|
| Greedy | 55 (56) | 180 (202) | 29 |
| Sampled, with top-k and top-p | 56 (76) | 184 (194) | 32 |

### Experts under an uneven load

`python benchmarks/expert_skew.py` times a step of nothing but experts, split over eight CPU workers, with the loads in turns. These are the ranges of three runs of three sizes on an idle EPYC, as multiples of the even load's step.

| The busiest expert has four shares | The experts' loads follow Zipf's law |
|--:|--:|
| 1.10 to 1.24 | 1.29 to 1.82 |

### Beside JAX on CPUs

`python benchmarks/goodput.py` trains the small decoder on 16 workers, in turn with JAX's own partitioner and an expert's constraints. It ran on half of the Zen 3, while other benchmarks used the rest.
The step is the median of three runs, with the worst in brackets, and the other rows are single runs. The host was overloaded during the last three. [The journal](goodput.md#measured-again-with-the-audit) has the flags.

| | Meshcut | JAX |
|---|--:|--:|
| Step, s | 1.50 (1.51) | 3.35 (3.62) |
| Start with an empty cache, s | 8.9 | 24.4 |
| Start with a warm cache, s | 5.7 | 9.3 |
| From a worker's crash to the start of the next step, s | 0.94 | 4.6 |
| Throughput kept with a crash every minute | 91.4% | 85.1% |
| Millions of tokens committed in an hour, with those crashes | 3.94 | 3.35 |

### Several machines

`python benchmarks/machines.py` trains the deep decoder on real machines, in turn with commit 66007733, and compares their losses. Meshcut chooses pipeline stages for it.
Each machine had eight cores of a Zen 5, and eight workers. Each figure is the median step of one run, and [the journal](bubbles.md#on-64-machines) has the details.

| Machines | Meshcut, s | 66007733, s |
|---|--:|--:|
| 8, with links of 100 MB/s and a batch of 64 | 0.94, 0.80, 0.83 | 1.69, 1.65, 1.62 |
| 64, on their own links | 3.07, 3.75, 2.97 | 5.27, 5.70, 3.87 |

The second row says little about good machines. Its hosts were overloaded, and both releases were about three to four times slower than predicted. The predictions give a ratio of 1.33.

Over 201 steps on 8 machines, the slowest 1% took 2.5 times as long as the median. By default one step in 100 is run twice.

### Failures

Each row is from one run, unless it says otherwise. The journal has entries on [wrong arithmetic and lost time](repeats.md), and on [resizing](resizing.md).

| | Measured | Hardware | Command |
|---|--:|---|---|
| Throughput kept over 15 minutes, with a fault every two minutes | 91.6% | 4 cores of the Zen 5 | `python -m benchmarks.kept_goodput DIR --mesh data=2,model=2` |
| The same over 8.5 minutes, of which the start took 4.6% | 87.8% | 5 cores of a busy EPYC | the same, with `--seconds 510` |
| The same over 14 minutes with 16 workers, on an overloaded host | 78.8% | 16 cores of the Zen 3 | `python -m benchmarks.kept_goodput DIR --seconds 840` |
| The same for the 18B model, with a failure every 12 hours (an estimate, from guessed times) | 98.3% | | the same |
| Lost to a killed worker or coordinator with 432 MB a worker: the mean and the worst of 12 kills | native, with steps of 1.1 s: 1.5 s and 3.0 s; jax, with steps of 2.3 s: 2.2 s and 4.6 s | 8 idle cores of an EPYC | `python benchmarks/slots.py --jobs lab --faults 4 --gap 10`, three times |
| Lost to a paused worker, or to a machine that falls silent, with 432 MB a worker | native, with steps of 1.7 s: 5.8 to 12.7 s in 8 faults; jax, with steps of 2.4 s: 7.3 to 12.8 s in 6 | 7 cores of a busy EPYC | `python benchmarks/fault_costs.py DIR` |
| Flipped bits in repeated steps that were caught, with the right worker named | 200 of 200, on each engine | 4 cores of the Zen 5 | `python -m benchmarks.corruption flips` |
| False alarms in 10,092 repeated steps | none | the same | `python -m checker campaign --audit 1` |
| Cost of repeating one step in 100 | 1.0% | 16 cores of the Zen 3 | `python -m benchmarks.corruption cost` |
| Time to shrink the mesh, beyond `--shrink-after`; to grow it | 0.9 s; 0.8 s | 8 cores of the Zen 3 | `python benchmarks/resizing.py --machines 8 --batch 448` |
| Throughput on seven machines of eight | 89% | the same | the same |

### Saving

The bucket is MinIO on the same host, and all directories share one disk. The journal has entries on [buckets](buckets.md) and [local disks](large-saves.md).

| | Measured | Hardware | Command |
|---|--:|---|---|
| Share of the time that commits to a bucket take, at the default interval | 0.44% | 16 workers on an idle Zen 5 | `python -m benchmarks.storages DIR --gigabytes 0 --workers 16 --steps 600 --store-cores 8` |
| The same for a shared directory; for local disks | 1.6%; 2.2% | 2 workers on the Zen 5 | `python -m benchmarks.storages DIR --gigabytes 0 --workers 2 --steps 320` |
| Committing 4 GB to a bucket, in three runs. A plain client uploads them in 2.0 to 2.1 s | 2.0 to 2.4 s | an idle EPYC of 32 cores | `python -m benchmarks.storages DIR --steps 0` |
| Restoring them. A plain client takes 0.75 s | 0.9 to 1.0 s | the same | the same |
| Committing 4.3 GB to local disks, with two copies, in three runs | 350 to 520 MB/s | the Zen 3, with a disk of 2,300 MB/s | `python benchmarks/saves.py DIR large` |
| The longest step meanwhile, as a multiple of the median | 1.8, 2.6, 3.4 | the same | the same |
| What a later commit writes for an adapter of 0.26 MB on 67 MB of frozen weights, with two copies | 0.53 MB | any | `python benchmarks/saves.py DIR adapter` |
| The size of etcd's database after 100,000 commits | 0.7 MB | any | `python benchmarks/saves.py DIR log` |

### Planning time

These are times of `meshcut plan JOB`, from an empty cache, for 512 devices of 32 GB unless stated. Rows with one figure are single runs. [The journal](planning-time.md) has profiles.

| Job | Seconds | Hardware |
|---|--:|---|
| `examples/decoder.py --set size=full --mesh data=64,model=8` | 8.0, 9.0, 9.7 | 4 cores of the Zen 5 |
| The same with `decoder_unrolled.py`, whose layers are a Python loop | 19.8 | the same |
| The same with `decoder.py` on 4,096 devices | 10.2 | the same |
| `benchmarks/pytorch/llama.py`, with 8B parameters | 32.8 | the Zen 3 |
| The same with 70B | 51.4 | 8 cores of the Zen 3 |
| The twenty large jobs for H100s, until the estimate is printed | 8 to 47 | two at a time on 3 cores of the Zen 5 |
| The same, until XLA has certified their memory | 39 to 132 | the same |
| [Thirteen published models](planning-waits.md) in PyTorch, of 7B to 671B, for H100s. Ten end in these times, and three take over 380 | 58 to 365 | all at once on 32 cores |
| Eight of them, with later changes. Three end in these times, and five take over 185 | 71, 122, 174 | four at a time, on 8 cores each |
| The deep decoder on 512 workers | 25.3, 25.7, 28.2 | 8 cores of a busy Xeon |

### Waits

These are single runs of `python benchmarks/waits.py`, on the Zen 3 unless stated. A start is the time from the command to its first step. [The journal](waits.md) has more.

| | Seconds |
|---|--:|
| Starting the small decoder on 8 workers, with an empty cache | 15.5 |
| The same with a warm cache | 4.1 |
| Starting the deep decoder on 64 workers, with a warm cache | 17.5 |
| `meshcut check` of the small decoder, on 4 cores of the Zen 5 | 59 |
| Resuming the PyTorch example for the first time, on the same | 21.7 |

### Reading data

`python benchmarks/sources.py` makes whole batches of 64 in one process, on 4 cores of the Zen 5. The figures are medians of three runs. [The journal](sources.md#speed) has each.

| Examples a second | The library's own loop | Meshcut |
|---|--:|--:|
| A `DataLoader` of small tensors | 124,000 | 56,000 |
| A `DataLoader` of augmented images, with 3 workers | 2,900 | 2,500 |
| A `DataLoader` with a tokenising collator and 3 workers | 21,000 | 17,000 |
| A shuffled Hugging Face stream of short texts | 24,000 | 11,000 |
| Grain's batches of small arrays | 45,000 | 19,000 |

In one run, that stream gave its first batch 0.19 s after a resume at example 640, and 0.37 s after one at example 192,000.

### The check of a PyTorch step

The check costs by the number of operators, and not by their sizes. These are Llamas with AdamW on an idle AMD EPYC, in milliseconds a step, from three runs in turn with 0.2.0, which had no such check.
`python -m benchmarks.pytorch.guards` gives a loader's time. The same file is a job for `meshcut train`, here on one worker and four cores.

| | Layers | Width | 0.2.0 | Now |
|---|--:|--:|--:|--:|
| A loader, on one core | 2 | 16 | 1.1 to 1.3 | 32 to 33 |
| | 8 | 16 | 1.8 to 2.0 | 103 to 107 |
| | 32 | 16 | 4.4 to 8.1 | 389 to 432 |
| `train`, with long steps | 8 | 512 | 655 to 700 | 661 to 716 |
| | 32 | 256 | 729 to 797 | 708 to 787 |
| `train`, with short steps | 2 | 16 | 2.0 to 2.7 | 35 to 36 |
| | 8 | 16 | 5.5 to 6.0 | 103 to 105 |

### PyTorch coverage

`python -m benchmarks.pytorch.sweep` trains tiny versions of published architectures on one device, and compares them with eager PyTorch.
Another 39 cases do not run in eager PyTorch at those sizes, and so are untested.

| Outcome | Cases |
|---|--:|
| Every gradient is within 1e-3 of eager PyTorch's, or 0.1 under bfloat16, and the export equals what `save_pretrained` writes | 424 |
| The same only in float64, because a deep convolutional network magnifies rounding over three rows | 7 |
| HGNetV2, another such network, which in float64 is within 5e-9 in its first step and 3e-3 in its second | 1 |
| Refused | 14 |

`python -m tests.torch.ops.opinfo` compares single operators.
In float32, 986 of the refusals are for a value or a shape that depends on data, and 1,181 for a missing translation.

| Dtype | Samples | Right | Refused | Wrong | Functions with every sample right |
|---|---|--:|--:|--:|--:|
| float32 | all | 16,531 | 2,167 | 0 | 594 of 670 |
| int64 | all | 7,918 | 1,344 | 0 | 407 of 463 |
| bool | all | 2,742 | 1,088 | 0 | 295 of 343 |
| bfloat16 | `--samples 12` | 3,694 | 266 | 0 | 507 of 544 |
| float64 | `--samples 12` | 4,524 | 554 | 0 | 593 of 669 |
| int8 | `--samples 12` | 2,686 | 328 | 0 | 398 of 449 |
| complex64 | `--samples 12` | 2,527 | 246 | 0 | 349 of 388 |

### Not measured on this version

Except for the estimates for GPUs and where a section says otherwise, the figures above are those of 0.1.0. Since then, float32 attention over thousands of keys has become slower on CPUs, by an estimated 12%.
Checking each message made an all-reduce of 17 MB over loopback [take half as long again](bugs/k24_arrays_and_metrics_are_open.md), and it has since become [about 15% faster](matmul-tuning.md#checksums-and-sums-between-machines).

- How well the planner predicts a step's time.
- The plans of published JAX models on the default target, and estimates for TPUs.

## What measuring 0.3.0 left open

These are from f24b5fae, on the EPYC with AVX2 while other benchmarks ran. Only the faults and goodput were [followed up](lost-seconds.md#with-and-without-the-wider-spacing), and the page has the later figures.

- **The step on 16 cores** was 1.02 s (1.18 at worst) against 0.92 s (1.16) with 0.2.0, in three alternating runs of ten steps under a changing load. In turns on eight cores, [the examples](../benchmarks/results/cpu_steps_0.3.0.txt) at e38588e1 were no slower than with 0.2.0. So the limit of 1.5% on a step with no fault is shown only there.
- **A commit of 4 GB to a bucket** took 6.0 s beside a plain client's 2.2 s, in one run on 12 cores. With 0.1.0 they were equal, on 32 idle cores.
- **Planning** the 8B Llama took 42 to 48 s on four cores, where 0.1.0 had taken 33 s on more. The deep decoder took 23.9 to 26.1 s.
- **After a machine was cut off or lost,** the native engine repeated 17 and 13 steps in `fault_costs.py`. Three of its six faults met their target, and four of the jax engine's.
- **Goodput** lost these seconds of about 810, on 16 and on 4 workers: the start 18.6 and 19.0, saves 17.9 and 12.4, detection 10.0 and 10.0, audits 7.6 and 6.1, steps cut short 4.1 and 10.8, restarts 2.0 and 7.6, and repeated steps 1.7 and 4.0.
- `corruption flips` and the last 41 cases of the PyTorch sweep ran out of time. The page gives no figure for the first. The sweep's first 251 cases, the large jobs and the planning times are from e38588e1.
- The page has no room for `expert_skew.py`. In one run of three sizes, an uneven load took 0.86 to 1.04 times the even one's step, while the busiest expert had 3 to 10 shares.

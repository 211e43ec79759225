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

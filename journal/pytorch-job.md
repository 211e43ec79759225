# A PyTorch job: state, the first step, and the round trip

The interpreter turns eager PyTorch calls into JAX. This entry is about everything around it: what the state is, how
one compiled step can stand for all of them, and how weights get in and out. Times are single runs on four cores of a
machine that was busy with other work, so they are upper bounds.

## What is the state?

A prototype took the parameters, the buffers and the optimizer's slots, traced the step twice, and refused it if the two
traces differed. That misses `if counter % 100 == 0`, and every other change that shows only later.

Python cannot branch on a tensor while it is traced. So the step's control flow is a function of Python's own state, and
**if one step leaves that state as it found it, all later steps are the same**, by induction. `heap.py` takes a snapshot of all that the step can reach,
and compares the snapshots after steps 1 and 2. Nothing in it knows of counters, schedulers or histories.

The snapshot also finds every tensor, so a moving average in a global or a hidden state in an attribute is simply saved.
Those that no later step reads are dropped by liveness, such as gradients that the step begins by zeroing.

| Option for a Python number that changes | Result |
|---|---|
| Refuse it | Would refuse most hand-written optimizers, which keep `state["step"] += 1`. Not built. |
| Make it a scalar of the state, and refuse any branch on it | Built first. It refused `AveragedModel`, `ExponentialLR` stepped inside the step, and `if not self.initialized`. |
| The same, and run the counters ahead to see whether a branch ever turns | Chosen (`branches.py`). Those three train. A branch that turns at step 500,001 is refused with that number. A guard in the compiled step covers what lies beyond the look-ahead. |

**What went wrong.**

- A number in the state is a stand-in, and an independent review of 61 jobs found six that silently differed from eager PyTorch, all by it: through its
  text, `type()`, `isinstance` and `2 ** -count`. The induction holds only if the stand-in cannot be told from a number, or else refuses. All six are in `tests/torch/tricky_jobs.py`.
  The review proposed to record a few steps with real numbers too, and compare. That would cover counters but not `.item()`, and only those few steps, so it was not built.
  A module that uses the name `type` as an object, and also calls it on a counter, still gets the stand-in's class.
- Two places could hold one stand-in in step 2 and two in step 1, so the leaves' names differed. A third recording caught it. Each place now gets its own.
- `dict.__eq__` ignores order, so an `OrderedDict` that rotates passed the comparison. The third recording caught that too, by luck. Order is now compared.
- Objects in C were walked through `__reduce_ex__`. That would copy a memory-mapped table whole, so now only iterators and generators are.
- A batch function can tell the step something through a global, which no snapshot around the step shows. Snapshots around `batch(1)` and the scheduler do. A change that begins later is not seen.

## The first step

Optimizers make their state lazily, and SGD's first step has a formula of its own.

| Option | Why not |
|---|---|
| Step the optimizer once on zeros, as the prototype did | Wrong with dampening, for state that copies the weights, and for parameters that get no gradient. |
| `lax.cond` over two whole steps | Twice the program to plan and compile. Not built. |
| Merge the two recordings, with a select wherever they part | Chosen (`first_step.py`). Adam needs no select, and SGD with momentum one for each parameter. |

At first Adam did get selects, because `zeros_like(p)` had `p` as an operand, and so was no constant. A routine now drops the operands that it never reads.
A recording costs no JAX time until it is emitted, so the second one is cheap. A third is made only if there are selects.

## The size of the graph

The first plan of Llama 8B was 3.7% slower than its JAX twin's, sent 124 GB against 45, and took 8 microbatches. Attention compared its softmax's sum with zero, for rows that are wholly masked.
That is a [decision](decisions.md), so the checkpoint kept the forward pass's attention weights, and resolving it took four rounds. A maximum does the same with no decision.

| Change | Its own gain |
|---|---|
| No comparison in attention, and no reshapes that change nothing | 8B: predicted step from 5,483 s to 4,885 s, and 124 GB sent to 50. 70B: 49,412 s to 47,644 s, 2.6 TB to 0.67, and planning from 114 s to 84. |
| One `optimizer/step` for all parameters | SmolLM2: 14,858 operations to 11,064, and those outside loops from 5,686 to 272. Scalars that differ between layers had stopped the optimizer from being rolled up. |

The shared counter has a cost. A parameter that joins a run later gets no bias correction of its own, as in Optax.

Each layer is still recorded, and twice. The interpreter caches the code of each distinct call, so a layer costs only PyTorch's dispatch: 15 s for 70B's `make` and two steps.
Recording one layer and copying it would save most of that, but has to know that Python does the same in each, which only running it shows.

## Against the JAX twins

`benchmarks/pytorch/llama.py` and `llama_twin.py`, on 64x8 with 32 GB and only the batch annotated:

| | Predicted step | Peak | Sent | Planning | The planner's memory |
|---|--:|--:|--:|--:|--:|
| 8B, PyTorch | 5,169 s | 31.4 GB | 48 GB | 44 s | 1.6 GB |
| 8B, JAX | 5,285 s | 29.1 GB | 45 GB | 20 s | 1.1 GB |
| 70B, PyTorch | 47,585 s | 30.6 GB | 625 GB | 52 s | 1.8 GB |
| 70B, JAX | 46,869 s | 27.4 GB | 928 GB | 20 s | 1.4 GB |

The PyTorch plans were timed at a load of about 150, and the twins' at about 40. Imports take 5 to 8 s, and the search builds two plans.
8B's predicted step was 4,885 s before the counter was shared and other changes were merged, so the search does not always find its best plan. The cause was not looked for.

On [a quiet machine of 32 cores](cpu-step.md#on-a-quiet-machine), from an empty cache, 8B took 30.7 s on eight of them beside other runs, and 32.8 s alone, in 1.7 GB. That **misses** the aim of 30 s.
70B took 51.4 s on eight, in 2.1 GB, which meets its 60 s and 4 GB.

Median steps of `benchmarks/pytorch/decoder.py` and `examples/decoder.py` on 4x2, and of FSDP2 on 8 workers, in three alternating rounds. Each had eight workers on the same four cores:

| | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| PyTorch through Meshcut | 1.89 s | 1.80 s | 2.16 s |
| JAX through Meshcut | 2.64 s | 2.01 s | 2.20 s |
| FSDP2, float32 | 3.42 s | 3.36 s | 3.01 s |

There it was no slower than its twin, and 1.4 to 1.9 times as fast as FSDP2. The machine's load moved the figures by more than the difference between the twins.
A cold start took 62 to 65 s against the twin's 24 to 26, and 18 s from the cache.

On eight cores of the quiet machine:

| | PyTorch through Meshcut | JAX through Meshcut | FSDP2 | Over the twin; aim 1.1 | Speed-up; aim 1.7 |
|---|--:|--:|--:|--:|--:|
| 0a223cc0, alone | 2.61 s | 2.44 s | 4.01 s | 1.07 | 1.54, **missed** |
| 43de503b, beside three other runs | 2.96 s | 2.49 s | 4.29 s | 1.19, **missed** | 1.45, **missed** |

The first took 108 s for its 12 steps, with the cold start. The second was stopped at a limit of 80 s, after about three steps.

## Memory

`benchmarks/pytorch/memory.py` loads a Llama of 3.67 GB on eight workers, takes a step of SGD, and exports it. These are the kernel's high-water marks:

| | A worker | Any other process of `train` | `export` |
|---|--:|--:|--:|
| Only the head is trained | 1.15 GB | 0.74 GB | 0.13 GB |
| All is trained, under a cap of 1.5 GB | 1.87 GB | 1.17 GB | 0.13 GB |
| All is trained, under a cap of 1.45 GB, in two runs | 1.92 and 1.93 GB | 1.07 GB | 0.13 GB |
| All is trained, with no cap | 2.37 GB | 0.80 GB | 0.13 GB |

So loading and exporting stay under a third of the model. Training all of it does not stay under half, because a worker holds its eighth three times: as weights, as gradients and as the snapshot.
The lower cap, tried on the quiet machine, did not bring it under that aim of 1.83 GB either.

## Schedules

The real scheduler runs in the batch loader, and its values are leaves of the batch. A table in the program would need the number of steps, and tracing the scheduler would refuse most of them.
Reaching step 1,000,000 takes 3.3 s for `CosineAnnealingLR`, 3.0 s for a `SequentialLR`, and 0.2 ms for `OneCycleLR`, which has no memory and jumps. The closed forms of the others give other bits, and are wrong in a chain.

## The round trip

Names are not mapped by Meshcut in either direction. `from_pretrained` runs as it is, over a `safe_open` that returns placeholders, and `save_pretrained` runs on meta tensors, whose
views say which box of which leaf each array is. So prefixes, ties, fused experts and adapters need no code here. A placeholder is read only if Python looks at it, as `resize_token_embeddings` does.

## Why losses differ from eager PyTorch's

The prototype's 6.4e-4 on GPT-2 was unexplained. Running eager PyTorch in float64 shows which side is off. These are the largest differences of the loss, with AdamW at 1e-4:

| | Meshcut against float32 | Meshcut against float64 | float32 against float64 |
|---|--:|--:|--:|
| GPT-2, 10 steps, one device | 8.6e-5 | 6.9e-6 | 8.3e-5 |
| SmolLM2, steps 1 to 10, one device | 1e-5 | 2e-6 | 9e-6 |
| SmolLM2, steps 11 to 20, one device | 1e-3 | 7e-4 | 7e-4 |

On GPT-2 the difference is eager float32's own rounding, and Meshcut is twelve times as close to float64. The prototype's own batches were not run again.
`meshcut check` first failed the example: 15 of Adam's second moments were up to 1.4e-3 from eager PyTorch's, against 5e-4 allowed, and perturbing the inputs did not explain it.
It was a bias of PyTorch's own long sums on a CPU. With the reference's softmaxes in float64 the worst leaf was at 1.7e-4, and with its gradient norms too, at 8.6e-5.
The check then passed on four workers, with every rewrite forced, in 263 s and 10.6 GB.
The example memorises one page, and from step 15 on that magnifies any rounding, PyTorch's included. On four workers and through a kill, its losses were within 1.2e-5 of eager for 11 steps, 7.8e-5 for 14, and 2.2e-3 for 20.

# The PyTorch front end against its targets

**The problem.** The compiler and the runtime had changed much since the front end's targets were measured, and the newer commands had hardly been tried with a PyTorch job.
Everything here was run again. Unless a row says otherwise, times are single runs on three cores of a busy AMD Zen 5.

| Target | Result | |
|---|---|---|
| A job of under 25 lines fine-tunes SmolLM2 on four workers through a kill, and its export generates | It has 20 that are not blank. Killed in step 13, it resumed from step 10, and the export recites the text | met |
| Its losses are within 1e-4 of eager PyTorch's | For 14 steps, and within 2.2e-3 for 20 | **missed** [from step 15](#rounding) |
| Eight architectures are within 1e-4 over ten steps, on a mesh that does not divide them | Nine, with six optimizers, on six workers: losses within 1.5e-6, and tensors within 2.1e-6 | met |
| OpInfo finds no wrong result | None in 46,615 samples of seven dtypes, of which 5,993 are refused | met |
| 90% of the core operators with static shapes | All | met |
| Thirty jobs that were written to break it match or are refused, and 24 train | Of 61, 40 train and 21 are refused | met |
| Loading and exporting on eight workers keep every process under half the model | With 2.33 GB in 17 layers: 0.78 GB and 0.13 GB | met |
| The same while all of it is trained, which is our own addition | 1.20 GB, or 52%, under a cap of 0.97 GB | **missed**; [why](#memory) |
| Llama 8B and 70B fit 512 devices of 32 GB | 31.1 and 26.4 GB | met |
| Their predicted steps are within 5% of their twins' | 4,550 s against 4,546, and 45,254 s against 45,228 | met |
| 8B plans in 30 s and 4 GB | 36.5 s and 1.6 GB | **missed**; [the profile](#the-front-ends-time) |
| 70B plans in 60 s and 4 GB | 57.3 s and 2.1 GB | met |
| The decoder's step is within 1.1 times its twin's, and 1.7 times as fast as FSDP2 | 2.43 s against 2.41 and 4.72, so 1.01 and 1.94, with losses that agree (`benchmarks/torch_steps.py`) | met in one round, with eight workers on three cores |

## A wrong answer after unfreezing

We took a tiny Llama from `from_pretrained`, with a schedule of rates, a growing batch and an evaluation, through the newer commands, and compared each result with eager PyTorch.

| What was tried | Outcome |
|---|---|
| `eval` of a commit and of the published weights; a fork with another rate and mesh; a run, a fork and an export in a bucket; `meshcut.open` with `generate`, and `train` after it | Within 1e-6 |
| `replay`, after a change of batch size, and from the published weights | The same bits |
| `--min-workers`, from two workers to one and back | Within 1e-6 for 100 steps, which include the shrinking. By step 1,277, where it grew, the losses had drifted by up to 0.11. That is [magnified rounding](#the-drift-of-a-long-run) |
| `export --only`, `--rename` and `--dtype` | They work. The first two are refused with `--huggingface` |
| `--init-from` an exported folder; a resume with another rate | Refused, with the reason |
| A fork that adds LoRA | PEFT renames every parameter, so the parent's weights were dropped. It is [now refused](#two-more-ways-to-lose-state) |
| A fork that unfreezes parameters | **The loss was 0.28 from eager PyTorch's within four steps** |

The cause was [the one count of steps](pytorch-job.md#the-size-of-the-graph) that all parameters share. A newcomer got moments of zero with an old count, so Adam's bias correction was wrong.
The manual said so, in a table's cell, but nothing told the user who did it. A change from RMSprop to Adam had the same fault.

| Option | Why not |
|---|---|
| A count for each parameter | A third more operations for every job, and stored runs would not resume. |
| A count for each group of parameters | Stored runs with two groups would not resume, and a parameter is usually unfrozen within its group. |
| Refuse it | Training the head first is ordinary practice. |
| Share a count only where the saved state's leaves show that it is equal | Chosen (`job/saved_leaves.py`). |

That fork is now within 1e-6, and `replay`, `eval`, `open` and a plan for a smaller mesh work on it. A run stored by 147b22a5 resumes, to the same digest as one that was never stopped.
The cost is that newcomers do not share among themselves, so such a run has the larger graph. `--init-from` with the parent's whole export had the same fault, and is now refused.

## Two more ways to lose state

**Counts that become unequal.** After three steps of Adam, we went on with a step that updates one layer twice. The counts could no longer be shared, so each got a new leaf, which began at zero beside the old moments.
The second loss was 1.307, where eager PyTorch with `load_state_dict` has 1.591. The cause is that of the two faults above: a count's leaf is named by which counts are equal, and leaves are restored by name.

The rule is now that a count stays with the moments that it has counted. New moments get a new count, saved moments keep the saved one, and a job whose leaves cannot express that is refused.
Copying the saved count into each new leaf would be better than refusing, but a restore would have to read one leaf into many, and that was not built.
Nor have we tried a change between optimizers that have only some moments in common, such as Adam and Adamax. By our reading it keeps those and the count, and starts the others at zero.

**Wrapped weights.** A fork that wrapped its model went back to the first step's loss, 5.725, from 3.105. It is now refused if a new leaf has a dropped one's shape, and one name is the other with more parts, unless `--init-from` gives the leaf.
Shapes alone, which `--init-from` goes by, would forbid resetting a leaf by renaming it. Leaves that start as zeros are exempt, since two optimizers' moments often have such names. The pairs are not matched up, because that would be a guess.

## The drift of a long run

To see whether resizing caused the drift, we ran eager PyTorch against itself, with one tensor of the first weights moved by its last bit. The run under `--min-workers` had shrunk at step 6.

| Largest difference from eager PyTorch's loss, up to step | 100 | 200 | 300 | 600 | 1,277 |
|---|--:|--:|--:|--:|--:|
| Meshcut, resized | 9.5e-7 | 1.2e-4 | 9.1e-4 | 5.1e-2 | 0.11 |
| Eager, with one tensor nudged | 4.8e-7 | 1.5e-4 | 1.1e-3 | 6.6e-2 | 0.095 |
| With another | 4.8e-7 | 1.1e-4 | 1.1e-3 | 3.8e-2 | 0.14 |
| With a third | 4.8e-7 | 2.1e-4 | 1.4e-3 | 5.2e-2 | 0.13 |

All four first pass 1e-5 at step 194, so it is the job that magnifies rounding. We had first reported 4e-2, from looking only at every hundredth step.

## The step

The twins' plans were alike, at a predicted 1.59 s each. So we ran XLA's profiler in the eight workers. These are one worker's milliseconds in a step, from each operation's 15th percentile, since workers shared cores.

| | JAX twin | PyTorch, before | PyTorch, after |
|---|--:|--:|--:|
| Matmuls | 840 | 719 | 757 |
| Attention | 33 | 34 | 43 |
| XLA's loops and transposes | 45 | 103 | 38 |
| Of those, the rotary embedding | 3 | 73 | about 7 |

The first two rows did not change, and so show the noise. XLA takes a sine for cheap, and computes it again for each element that it is broadcast to. `store_broadcast_sines` prevents that, but it lost the trail at a `select`,
such as the guard that pins a float's bits, and would have at a product, such as Transformers' `cos * attention_scaling`. It now follows arithmetic and slices. The state's digest is the same (1105b1c1).

**A wrong guess.** We also suspected PyTorch's order of heads and positions. Alone, such a transpose takes under 0.1 ms.

## The front end's time

| Seconds of `meshcut plan` | Imports | Recording | Importing the graphs | Passes and search | Building, to the end | All |
|---|--:|--:|--:|--:|--:|--:|
| 8B | 6 | 6.8 | 1.7 | 8.1 | 14, for two plans | 36.5 |
| 70B | 6 | 14.9 | 4.7 | 19.8 | 12 | 57.3 |

**Tracing each distinct layer once was again not built.** In a profile of 8B whose recording took 4.1 s, the forward and backward passes of both steps had about 1.8 s, and that includes translating each distinct call, which would remain.
The rest is the optimizer, `make` and the snapshots. So it would not reach 30 s. And only running a layer shows that its index, its attributes and its hooks change nothing.

A resume of SmolLM2 on four workers took 22 s to its first step, against a target of 6. Imports take about 6 s, the job's own tokenizer 1, recording 3, other preparation 5, and reading the commit and the step itself 7.
To reach 6 s a resume would have to train before it has imported the job, and so before it knows that the job is unchanged.

The profile did show stray half seconds in harmless functions, which were the garbage collector's: 3.1 s of the command's 17 core-seconds. Pausing it during an import only puts off three scans of the same objects.
They now go straight to the oldest generation, which leaves 1.8 to 2.1 s. Two resumes then took 22.7 and 28.6 s, so that gain is lost in this machine's noise.
Pausing the collector for the whole launch was not built: its one long scan would then fall where the command begins to supervise.

## Rounding

[The earlier explanation](pytorch-breadth.md#whose-rounding-is-it) was that the example magnifies any rounding. It rested on disturbed weights, so this time we changed only how eager PyTorch runs.

| | Loss at step 18 | Largest difference from the first row | Steps within 1e-4 of it |
|---|--:|--:|--:|
| Eager PyTorch on one thread | 0.324494 | | |
| On three threads | 0.324494 | 0 | 20 |
| With oneDNN's matmuls | 0.324790 | 3.0e-4 | 17 |
| With those, and `ATEN_CPU_CAPABILITY=avx2` | 0.323496 | 1.0e-3 | 14 |
| Meshcut, through a kill | 0.326715 | 2.2e-3 | 14 |

The explanation holds, though not by the number of threads. With other kernels PyTorch leaves itself at the same step as Meshcut does. The loss in float64 was 0.325166, which is 1.5e-3 from Meshcut's and 1.7e-3 from the fourth row's.

## Memory

A worker that trains everything holds its eighth three times, as weights, gradients and the snapshot for saving. That is 37.5% of the model, or 0.87 GB here, and its plan needs 0.95 GB.
The process itself, with its compiled code, adds 0.25 GB, which is 11% of so small a model. The 3.67 GB model gave 52% too, and was not run again. To get well under half, a worker would have to save without a snapshot,
and so stall the run for each commit. That was not tried.

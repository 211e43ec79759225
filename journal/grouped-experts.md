# A grouped kernel, lent experts, and waste in the compiled steps

**Nothing here ran on a GPU.** Figures for H100s come from the planner or from modules that XLA compiled for described devices. [The earlier entry](experts.md) explains routed matmuls and blocks.

## The problems

- On GPUs a loop multiplied one tile of one expert at a time: about 4,900 kernels and 256 reads by the host for one layer of 64 experts, and a quarter of the rows were padding.
- An uneven load was met only by further rounds of all-to-alls. The busiest device then did all of its expert's work while the others waited, and the planner priced one small round.
- XLA sorts every element of an embedding's gradient to make it deterministic.

## The kernel

| Option | Verdict |
|---|---|
| JAX's two example kernels | They round the matrices' gradient to bfloat16, and mask by multiplying, which lets one group's NaN into the next. A tile can span groups, so it needs a ladder of stores. |
| **Pad each group to 128 rows while gathering it** | The rows are gathered anyway. One kernel without masks then serves all three products. It wastes half a tile for each expert, where tiles that span groups waste a whole one. |
| Gather inside the kernel | Not built. Hopper's copy engine cannot gather rows. |

It compiles under JAX 0.10.2 and 0.11.2, in about a second for each shape, with no spills and no serialised matmuls. It passed JAX's interpreter once with the race detector on, through a stand-in for transposed operands.
The tests use the emulator, because an error in one of the interpreter's threads hangs the others. The kernel is priced at the rate of other matmuls, on 9/8 of the rows where the loop has 5/4.

## Lending

With two experts on each of eight devices and one of them at four shares, the busiest device has 2.4 times the arithmetic. No way of sending rows mends that, so the matrices have to move.
Each step now counts its rows, and lends the busiest experts if that is quicker than the rounds that it spares, by the target's rates.

`benchmarks/expert_skew.py --workers 8` ran three times on each side, alternately, on ten cores of an idle EPYC. The step has only experts, and all three plans had expert parallelism. The last losses agreed to six digits.

| Experts | Even, s: before | after | Four shares over even: before | after | Zipf over even: before | after |
|---|--:|--:|--:|--:|--:|--:|
| 1 of 8 | 0.57, 0.52, 0.52 | 0.52, 0.48, 0.53 | 2.08, 2.21, 2.01 | 1.18, 1.13, 1.12 | 1.47, 1.71, 1.62 | 1.29, 1.30, 1.30 |
| 2 of 16 | 0.36, 0.37, 0.34 | 0.35, 0.34, 0.35 | 2.14, 2.30, 2.21 | 1.24, 1.10, 1.11 | 2.40, 2.39, 2.27 | 1.82, 1.63, 1.74 |
| 4 of 64 | 0.40, 0.40, 0.40 | 0.39, 0.35, 0.37 | 1.49, 1.24, 1.34 | 1.19, 1.23, 1.19 | 2.32, 2.14, 2.28 | 1.63, 1.78, 1.76 |

That is lending by itself, under the old prices. Zipf's law has several busy experts, and lending each of them approaches the cost of gathering all.
So the search now also prices four lent experts, or four times the rows if that is less. It cannot see how many other devices split the rows, so on a large mesh it prices lending too low. The timeline counts one lending exactly.

Transformers' Mixtral with 16 experts and an untrained router, on eight workers that shared four busy cores, took 2.05 and 1.83 s before, and 1.62 and 1.35 s with lending alone.
The new price then moved its plan to FSDP over four devices with two-way expert parallelism. That plan was not timed.

At first the loops for lending and later rounds took the block's own rows and results. XLA then had to store both, although under an even load the loops make no trip: 3.3 ms of 14 in the other kernels of the 235B's backward block.
The first round has more slots than there are rows. So the waiting rows now ride in its empty slots, and the loops work on its arrays alone.

## Overlap

A backward block has its own slack: the gradient can arrive during the first recomputed matmul, and the results can leave during the matrices' gradients. XLA did not use it, because it fused the gathers of all arrays into one kernel.
Each array now has its own copy of the indices. In the schedule of four layers of the 235B on eight H100s, three of the block's four all-to-alls then run beside matmuls.
A forward block still waits for both of its own. Two waves would hide half of that, about 2% of the step, and are not built. The timeline gives no credit for any of this, and the replay does.

## Sending each token once to each machine: not built

For the four dropless jobs the planner keeps the experts' groups inside a machine, where there is nothing to save. With eight choices, 16 devices and float32 partial sums, a token would cross as 3 copies in place of 9 for the forward pass.
For the 235B that is still about 2 s of waiting, to save 1 s of gathers. With eight machines in a group it would send more than today. It also needs the weighted sum over a token's experts inside the block.

## Waste

| Finding | Outcome |
|---|---|
| The sort of every element | `add_rows` sorts the ids. A test checks the size of every sort in a compiled step. |
| Elementwise results stacked for the backward pass | No change was needed. The search passed over a gain that was under a tie's worth of the slow attention's time. With attention at cuDNN's speed, the 1B decoder on an H200 recomputes them, and holds 49 GB in place of 96. |
| Float32 gathers under autocast | **A wrong guess.** In eight layers of Llama 8B only the embedding is gathered in float32, and its rows are used so. Transformers' experts are too, but autocast does not narrow them: they multiply in float32 in PyTorch itself. The plan now warns, and the manual has the cast. |
| The estimator | It priced a matmul inside a fusion by its bytes, sorts at nothing, and a gather by its whole table. All three are mended. |

## What stands in the way

**The aim of 2.6 times the model's flops at 750 TFLOP/s is missed.** These are the planner's first estimates. The first two columns have attention at 400 TFLOP/s, and the last two at its kernel's rate.

| Job | Before, s | With the kernel and one lending, s | With attention's own kernel, s | Multiple |
|---|--:|--:|--:|--:|
| `dropless-30b` | 2.04 | 1.96 | 2.05 | 4.0 |
| `dropless-47b` | 2.35 | 2.42 | 2.42 | 2.8 |
| `dropless-141b` | 6.82 | 7.09 | 7.00 | 2.65 |
| `dropless-235b` | 12.47 | 12.01 | 12.44 | 3.8 |

The kernel saves a tenth of the experts' matmuls. The two jobs with eight large experts now pay for a lending in every block, 0.23 s for the 47B, which an even load would not need.
The 47B's compiled schedule replays in 2.71 s under an even load, of which 0.87 s is waiting between machines. The 235B has 2.0 s of gathers and sums between machines that are not hidden, and 2.8 s of memory traffic.
Applying the gates before the last matmul would spare a backward block one matmul and one all-to-all, about 8% of that step. It changes where results are rounded, and is not built.

`gpu_floors.py`'s mixture has a floor of 0.173 s against tuned JAX's 0.090. That floor counts communication as free, and the plan pays for less of it with a pipeline whose bubble alone is 29% more matmuls.
With communication, the compiled schedules replay in 0.291 s and 0.315 s. Without stages the floor is 0.130 s and the replay 0.373 s.

# Where the wait for a large plan goes

This continues [the thirteen published models](published-plans.md). The aim is still a certified plan for each within 180 s, and **it is not met.**
Every step time here is predicted for H100s. Nothing ran on a GPU.

## The table

Each row is one run of `meshcut plan` from an empty cache, and its times count from the command's start. A ratio is the timeline over the model's flops at 750 TFLOP/s.
All thirteen ran at once on 32 otherwise idle cores, as for the earlier table, and were stopped at 380 s. This was **before** the two changes to XLA's memory below, and before the heir's search was spared.

| Model | Recorded, s | Searched, s | First build, s | Certified, s | Earlier, s | Estimated, GB | Needed, GB | Ratio | Aim |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `llama-8b` | 24 | 34 | 55 | **58** | 102 | 61.4 | 66.6 | 1.81 | 1.7 |
| `llama-70b` | 46 | 68 | 113 | **140** | 213 | 67.8 | 66.5 | 1.93 | 1.7 |
| `llama-70b-float8` | 145 | 200 | 254 | 256 | 298 | 67.4 | 78.2 | 1.48 | 1.3 |
| `gemma-27b` | 51 | 113 | 256 | over 380 | 289 | 66.8 | 71.0 | | 1.7 |
| `qwen-30b-a3b` | 42 | 89 | 142 | 204 | 238 | 59.6 | 63.2 | 3.72 | 2.6 |
| `gpt-oss-120b` | 40 | 143 | 259 | 365 | 367 | 62.8 | 79.5 | 7.18 | 2.6 |
| `deepseek-671b` | 67 | 158 | 268 | over 380 | over 400 | 61.7 | 102 | | 2.6 |
| `qwen-next-80b` | 56 | 146 | 296 | over 380 | over 400 | 65.8 | 99.5 | | 2.6 |
| `mamba-7b` | 54 | 79 | 109 | **117** | 138 | 65.7 | 74.1 | 3.17 | 2.5 |
| `nemotron-8b` | 33 | 110 | 231 | 341 | over 400 | 68.1 | 61.8 | **2.20** | 2.5 |
| `wan-14b` | 52 | 107 | 206 | 332 | 376 | 68.3 | 86.9 | **2.21** | 2.5 |
| `packed-32k` | 25 | 38 | 70 | **77** | 101 | 68.8 | 72.1 | **2.08** | 2.5 |
| `packed-131k` | 26 | 40 | 72 | **76** | 144 | 69.1 | 77.0 | **2.22** | 2.5 |

The sizes are the first build's. Other work between the two tables, on attention, recording and the order of collectives, is in these figures too.
gpt-oss's ratio was our own fault: large steps got microbatches before any tiles, and each microbatch sums the experts' gradients again. Tiles now wait only if the step needs over twice its budget,
and gpt-oss's timeline is 3.5 s, a ratio of 5.0. That is still above the earlier 4.62, since the second copy of the state and the fuller estimate leave less room for kept activations.
Gemma had a plan that fitted at 256 s, and was building a faster one.

### With eight cores each

This is after all the changes, with four plans at a time on eight cores each, stopped at 185 s. There was time for eight models. Mamba and the two packed ones met the aim above with fewer cores, and DeepSeek and Qwen3-Next were far from it. **That makes six of thirteen.**

| Model | Recorded, s | Searched, s | Lowered, s | First build, s | Certified, s | Ratio | Replayed |
|---|--:|--:|--:|--:|--:|--:|--:|
| `llama-8b` | 21 | 29 | 33 | 46 | **71** | 1.76 | 1.68 |
| `llama-70b` | 40 | 58 | 65 | 96 | **122** | 1.93 | 1.81 |
| `qwen-30b-a3b` | 35 | 73 | 87 | 116 | **174** | 3.72 | 3.42 |
| `wan-14b` | 46 | 87 | 100 | 177 | over 185 | | |
| `gpt-oss-120b` | 34 | 82 | 125 | | over 185 | | |
| `nemotron-8b` | 27 | 107 | 129 | | over 185 | | |
| `gemma-27b` | 44 | 101 | 147 | | over 185 | | |
| `llama-70b-float8` | 113 | 172 | 180 | | over 185 | | |

Wan's first build now fits, in 78.3 GB. Three held-out jobs of `benchmarks/large/jobs.py`, which we did not tune to, certified in 40, 86 and 54 s on four busy cores (`dense-27b`, `dropless-47b` and `lora-8b`).

The main job took 19.9, 20.7 and 20.9 s on eight cores, against 23.8, 24.2 and 24.5 s before, with the same plan's hash. That is `meshcut plan benchmarks/scaled_decoder.py --mesh data=64,model=8 --workers-per-machine 8` from an empty cache, beside three other plans.

## Why mixtures needed more than their estimates

The estimate now counts the weights that a loop prefetches and the rows that an expert block holds. That explained less than half of DeepSeek's gap. The rest was waste, which XLA's buffer assignment showed.
Its list of live ranges at "the peak" misleads: it named a point with 57 GB of 95. We found the true peak from the buffers' offsets.

- **Checksums came last.** XLA joined the checksums of several layers' exchanges into one kernel at the end of the loop's body, and held every row that was sent or received until then.
  Giving each message positions of its own split that kernel, but XLA still ran the parts last, and nothing was gained. A barrier between a large exchange and its users now frees the rows.
- **Blank stacks came first.** `lax.empty` has no operand, so XLA put it at the start of its computation. The stacks for DeepSeek's rolled optimizer were held for the whole step. Our order now puts each just before its first user.

| XLA's figure for the first plan, GB | Estimate | Before | With the barrier | With both |
|---|--:|--:|--:|--:|
| `gpt-oss-120b` | 64.1 | 76.9 | 70.5 | not run |
| `qwen-next-80b` | 65.8 | 94.7 | 80.0 | 77.1 |
| `deepseek-671b` | 61.7 | about 100 | 92.3 | 78.5 |

These are single compilations, and the first two columns of XLA's figures are a few unrelated commits apart. They include the second copy of the state (7, 4 and 8 GB), which the estimate leaves out and the first budget allows for. The replayed steps changed by +1% and -4% for the first two.
**Still unexplained:** Wan's 15% and float8's 16%. On CPUs, a loop over microbatches around scanned layers needed 20 to 60% more than its estimate in one small job, so a larger cap gave a slower plan there.

## What became faster

| Change | Effect |
|---|---|
| XLA starts before the kernels' trials, the model's flops and the traffic are worked out | 20 to 30 s of DeepSeek's Python now runs beside it |
| The analyses of rounding, liveness and operations' keys no longer repeat themselves | They were nearly half of the search's Python. float8's `DecideOnce` went from 79 to 52 s, and four models' graphs kept their fingerprints |
| A large step that is far over its budget gets microbatches before tiles, and is cut only along its batch | Nemotron's main thread took 88 s until its first build, for over 170, and its plan was as fast |
| Once the allowance is used up, a variant is not built if the builds so far say that it cannot fit | It should spare gpt-oss 100 s |
| A large variant that only keeps activations, and reaches what its parent promised, gets no thorough search | That search took 4 s of the main job, and found nothing |

These are single runs on shared cores, by processor time where we could.

## What lost, or was not tried

- **One layer a trip,** in place of two, halves the code of a pipelined loop ([the patch](planning-waits/one-layer-a-trip.patch)). We expected it to cost Llama 8B 0.2%, but it replayed at 4.09 s for 4.03. A minute of planning is not worth 1% of a run.
- **Solving the pipeline while the placement on machines is chosen** overlapped two of the main job's waits of 4 s ([the patch](planning-waits/early-pipeline.patch)). But a fuzzed model that had once run away (seed 315001) went over its limit of counted work again, and was within it once the change was undone.
  We did not find out why. The main job's 20 s were measured with this change, and so overstate the gain.
- **Removing common subexpressions before XLA** took DeepSeek from 77,000 operations to 46,000, and XLA from 70 to 65 s, which is noise. XLA's profile is flat, at about 0.8 ms an operation.
- **Layers are still recorded one by one, and rolled up after `DecideOnce`.** The earlier entry's reasons stand, and a copy of a value in another layer would be missed. By the table, rolling at no cost would leave the six slowest with 130 to 200 s for the search, the lowering and one build.
- **The main job** (the deep decoder on 512 workers) spends two thirds of its processor time in the solver, which already uses several cores. What is left is a chain: three rounds of solves, and two builds of 5 s.
  The first build misses the cap, since it needs 69 MB for an estimate of 54. The program's own liveness (77 MB, for XLA's 60) is too rough to skip it by.
- **One plan became slower.** The 18B decoder of `benchmarks/gpu_floors.py` at 32 GB no longer gets the second build that just fitted, and its floor is 1.750 s for 1.727. We did not find which change did that.

## What is left of a dense step

Llama 8B's step of 4.14 s, in multiples of its flops at 750 TFLOP/s (2.25 s):

| Part | Seconds | Ratio so far |
|---|--:|--:|
| The model's flops at the target's 600 TFLOP/s | 2.81 | 1.25 |
| What attention's kernel takes beyond that | 0.35 | 1.40 |
| Heavy operations' reads and writes | 0.32 | 1.55 |
| Light operations | 0.40 | 1.72 |
| Waiting for collectives | 0.26 | 1.84 |

So with these rewrites, hiding every collective would still not reach 1.7. The memory that was freed since then has bought a second build with 1.76. The rest needs light operations inside the matmuls' kernels. We did not take the other twelve apart.

## What more memory would buy

The figure comes from the solutions that the search has seen already, so it solves and builds nothing. Scaled by the one build that fitted, it promised 4.4% where planning again gave none.
It is now scaled by the worst build. For three caps of one small job it then said 4.2, 5.6 and 2.7%, and planning again gave 3.9, 3.8 and 2.0%. We compared no offer for a GPU in this way.

It is a new capability that no fix needs, so it was left out of 0.4.0. [The patch](planning-waits/larger-cap.patch) has it.

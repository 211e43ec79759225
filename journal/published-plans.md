# Published models at their true size

`benchmarks/large/published.py` builds thirteen models from Transformers' and Diffusers' configs, with nothing annotated. The aim was a certified plan for each within 180 s.
**Four meet it, six take longer, and three had not ended at 400 s.** Every step time here is predicted for H100s, and nothing ran on a GPU. [A later entry](planning-waits.md) has newer figures.

## The table

This is one run of `meshcut plan` for each model, from an empty cache. All thirteen ran at once on 32 otherwise idle cores, so each had fewer than the eight of the aim.
The times count from the command's start. A ratio is the step over the model's flops at 750 TFLOP/s, by the timeline and by [XLA's schedule](replayed-schedules.md).
`python benchmarks/large/table.py --published --jobs 13` makes the same plans.

| Model | Devices | Recorded, s | To XLA, s | First build, s | Certified, s | Builds | Ratio | Replayed | Aim | GB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `llama-8b` | 64 | 34 | 48 | 69 | **102** | 1 | 1.84 | 1.84 | 1.7 | 62 |
| `llama-70b` | 512 | 66 | 100 | 145 | 213 | 2 | 1.95 | 1.89 | 1.7 | 65 |
| `llama-70b-float8` | 512 | 163 | 240 | 291 | 298 | 1 | 1.43 | 1.41 | 1.3 | 65 |
| `gemma-27b` | 256 | 75 | 145 | 256 | 289 | 1 | 2.06 | 2.04 | 1.7 | 74 |
| `qwen-30b-a3b` | 64 | 57 | 120 | 180 | 238 | 2 | 3.76 | 4.68 | 2.6 | 78 |
| `gpt-oss-120b` | 256 | 53 | 118 | 252 | 367 | 2 | 4.62 | 6.61 | 2.6 | 76 |
| `deepseek-671b` | 1,024 | 90 | 180 | 312 | over 400 | | | | 2.6 | |
| `qwen-next-80b`, with a scan | 256 | 74 | 202 | 352 | over 400 | | | | 2.6 | |
| `mamba-7b` | 64 | 62 | 97 | 128 | **138** | 1 | 3.16 | 3.59 | 2.5 | 70 |
| `nemotron-8b` | 64 | 40 | 203 | 282 | over 400 | | | | 2.5 | |
| `wan-14b` | 128 | 81 | 150 | 253 | 376 | 2 | **2.33** | **2.46** | 2.5 | 75 |
| `packed-32k` | 128 | 36 | 53 | 93 | **101** | 1 | **2.28** | **2.28** | 2.5 | 72 |
| `packed-131k` | 256 | 32 | 48 | 83 | **144** | 3 | 2.63 | 2.64 | 2.5 | 79 |

"Builds" leaves out those with other deadlines. In earlier runs, the first plans of DeepSeek and Qwen3-Next had ratios of 4.7 and 8.2 by the timeline.
The 18B decoder on the default target took 7.9, 8.2 and 8.5 s on eight of the same cores, with nothing else running. We did not time it there before these changes.

## What was changed

| Change | Why |
|---|---|
| The optimizer is rolled up if its copies fit once the activations have gone | Their size was held against the activations' room. DeepSeek's step went from 20,529 operations to 3,164, gpt-oss's from 13,801 to 1,934, and Qwen 30B's from 12,397 to 1,865 |
| XLA is stopped once it has assigned the buffers, and has a deadline | A 70B's step took 14 to 19 s for 26 to 41, and the figure was the same to the byte |
| Three analyses of rounding skip what they walked many times | They ran for each leaf, and one was quadratic in torchao's layers |
| A state that cannot fit is refused as soon as `make` or the first step shows it | The refusal came after the search |
| Progress is printed from the first second, and an estimate after the openings | In this run eight had it, after 40 to 157 s. The others had no opening that fitted yet, and now get one too |

## What was not reached

**Layers are still recorded one by one,** which takes a seventh to a half of the wait. Recording one and copying it would trust that Python does the same in the others, which is
what recording is there to find out. Rolling up before `DecideOnce` would change the graph that identifies a run, so stored runs would not resume.

**A loop over chunks in Python is not rolled up.** Four layers of Qwen3-Next have 33,000 operations and took a minute to record, so we did not plan its 48 as they are written.
`examples/pytorch/delta_rule.py` makes the loop one operator. That is the user's choice, since doing it unasked would change the program of a run that has begun.

**Layers of several kinds make one long body.** Gemma's has six layers, Qwen3-Next's four, and Nemotron's eleven. The solver then has up to 16,000 nodes, and XLA as much code.
A loop inside that body would have to be found in the forward and the backward scan together, or recomputation loses its pair.

**The estimate of a mixture's memory is low,** so a build is wasted. gpt-oss was estimated at 69.6 GB and needed 82.5, and DeepSeek needed 104 in an earlier run.

**Mixtures replay a quarter to two fifths slower than their timelines,** and Mamba a seventh. The predicted step is the longer time.
We looked only at gpt-oss's first plan, which waits for 2.3 s where the timeline has 1.5. In the forward pass two layers gather for 35 ms between machines, and compute for 33 ms.
The timeline lets the experts' exchange inside the machine run meanwhile. XLA has one stream for collectives, so the exchange queues, and the arithmetic behind it too.
A timeline with one lane on GPUs would let the search see that, and is the next thing to try.

**We kept the second build that buys a few per cent.** `packed-131k` spent a minute on two more, and gained 2%. That is little beside 2% of a run on 256 GPUs.

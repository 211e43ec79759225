# The CPU step against the processor's limit

**The problem.** The decoder at size "small" on 4x2 was slower in bfloat16 than in float32, and reached 22% of the peak. The targets were 70% of the
peak in float32, and twice the speed of PyTorch's FSDP2 in bfloat16 and with sequences of 2,048.

Until the last section, all times are from eight virtual cores of an AMD Zen 5 whose other cores were busy. Runs of one command differ by up to a quarter, so small gains are
judged by profiles or by steps that take turns within a run.

**The roofline.** One core issues 211 GFLOP/s in float32, 397 in bfloat16 and 853 GOP/s in int8. Eight together reach about 1.6 and 3.0 TFLOP/s, and copy 68 GB/s.
The model's matmuls are 0.876 TFLOP, so the floors are 0.55 and 0.30 s.

## Results

`benchmarks/cpu_steps.py` at b7d0c097 gave these medians of three alternating runs, with the worst in brackets.

| | Step, s | PyTorch, s | Speed-up | Share of the peak | Target |
|---|---|---|---|---|---|
| float32 | 0.92 (1.14) | 1.86 (1.86) | 1.98 (1.63) | 60% (46%) | **missed** |
| bfloat16 | 0.65 (0.67) | 1.39 (1.52) | 2.06 (2.03) | 48% (41%) | met |
| float32 at 2,048 | 2.00 (2.07) | 3.92 (4.42) | 2.13 (1.88) | 71% (58%) | borderline: the ratio of the medians is 1.96 |

Single runs of 16419c2a took 0.97, 1.18 and 4.11 s. So float32 at a length of 128 has gained nothing that can be told from noise.

## Each change by itself

Times are a worker's, for one step.

| Change | Before | After | Commit |
|---|--:|--:|---|
| bfloat16 matmuls by `VDPBF16PS` | 771 ms, in an earlier profile | 337 ms | 0fc1deb5 |
| bfloat16 loops, as in the next table | 305 ms | 128 ms | ca0bdce7 |
| 512-bit vectors in XLA's float32 loops | 138 ms | 106 ms, while the unchanged matmuls ran 6% faster | ca0bdce7 |
| [The kernel for attention](cpu-attention.md), at 2,048 | about 2,050 ms | 446 ms | 5e0fa6f9 |
| Polling for 20 ms and not 2 before sleeping: the mean of 15 steps, in float32 and bfloat16 | 990 and 668 ms | 956 and 655 at 8 ms; 963 and 640 at 50 ms | fd13ff70 |
| Lending the kernels to `meshcut.jit`, whose peer takes 2.31 s | 2.27 s | 1.95 s | a2537e7f |

The gain from polling is within the noise for float32, whose medians were 939, 963 and 950 ms. The int8 matmul is tested, but was not timed beyond a worker's own trial.

| One bfloat16 loop alone, in microseconds | Before | After | Cause |
|---|--:|--:|---|
| softmax | 4,674 | 455 | XLA does not vectorize a maximum of 16-bit floats |
| SwiGLU | 2,543 | 1,163 | It rounds by converting there and back, twice for a guarded product |
| the gradient of a rotary embedding | 1,330 | 245, and 94 with 512 bits | A sum of two pads tests every index |
| a rotary embedding of a saved query | 1,658 | 121 | A concatenation reloads a slice's index for each element (b5081408) |

## The same bits without the instruction

`VDPBF16PS` equals two fused multiply-adds, with the second term first and subnormals flushed. Other processors therefore keep their widened operands, and only
swap each pair of steps. Unpacking pairs inside the tile would have added 20 instructions to every 48. An odd depth needs one more addition, because the padding's zero turns -0.0 into 0.0.

Only AMD's instruction has been tried. So each worker compares it with the multiply-adds when it starts, which takes 2 ms, and falls back if a bit differs or if it is no faster.
Falling back is better than refusing the machine, since the bits are then right anyway. The fallback itself has not been seen on real hardware.

## What stops float32

These are the shares of the samples on all eight cores, in steps of 1.06 s.

| | |
|---|--:|
| The matmul's tile, at 190 GFLOP/s, which is 90% of the peak. About 7% of its work is recomputation, to fit the cap | 59% |
| Polling for peers | 13% |
| Copying and adding in collectives | 6% |
| Packing operands | 5% |
| Attention | 3% |
| XLA's loops, and the rest | 14% |

With no waiting at all, the step would be at about 60% of the peak in that run. The waiting comes from uneven cores. Between one collective and the next, the fastest worker's
arithmetic adds up to 623 ms a step, the mean to 715 and the slowest's to 896. The collectives take the worker that waits least only 90 ms.

**Overlap inside a machine lost.** We let the passes in `spmd/overlap/` treat local transfers as slow ones, by changing `is_slow` and the test for slow links. That trial was a few lines in a copy, and has no commit.
Probably there is no time to hide: a transfer is a copy that needs the same core as the arithmetic. Its state digest also differed, which we did not trace.

| With no memory cap, before attention was fused | Three alternating runs, s | `peak_bytes`, MiB |
|---|---|--:|
| As it was | 1.00, 1.00, 1.04 | 338 |
| Local transfers on the background thread | 1.28, 1.05, 1.06 | 355 |
| A budget of 24 MiB for message buffers, in place of 3 | 1.01, 0.99, 0.86 | 338, so the buffers hardly grew |
| Polling for 50 ms | 0.87, 0.84, 1.06 | 338 |
| No [lending of cores](lending-cores.md) | 1.30, 1.23, 1.18 | 338 |

Also dropped: LLVM's `-force-vector-interleave=4` takes bfloat16's SwiGLU from 925 to 597 microseconds, but that is an estimated 2% of one step, and it would enlarge every program's code.
XLA's older emitters and less unrolling gained nothing.

Under `meshcut.jit` the cores are idle for 31% of the step. Its devices meet in XLA's own collectives and cannot lend each other cores, so it is still half as fast as `train`.

**A wrong count.** The benchmark first printed 58% where 47% was right, because it counted the recomputation that the job asks for and the plan mostly avoids.

## What rounding every product costs

It had seemed to slow `gqa_lm` by 6% and `recommender` by 13%. Profiles do not bear that out. From 66007733 to 16419c2a, a worker's loops and copies went
from 126 to 121 ms in the first, and from 123 to 109 ms in the second. The select does show in a loop that arithmetic bounds: float32's SwiGLU took 877 microseconds with it and 536 without.
With 512-bit vectors it takes 361 and 326, which more than wins that back.

These are from `benchmarks/builds.py`, for 66007733 and b7d0c097 in turn, with six steps in a run.

| Example | Before, s | After, s | Ratio |
|---|---|---|--:|
| gqa_lm | 0.638, 0.688, 0.644 | 0.638, 0.683, 0.591 | 0.99 |
| recommender | 0.438, 0.483, 0.447 | 0.371, 0.421, 0.405 | 0.91 |
| vit | 0.556, 0.740 | 0.646, 0.516 | 0.90 |
| long_context | 0.515, 0.670 | 0.575, 0.578 | 0.97 |
| unet | 0.181, 0.215 | 0.264, 0.236 | 1.26 |
| state_space | 0.352, 0.343 | 0.338, 0.342 | 0.98 |
| lstm | 0.739, 0.956 | 0.745, 0.828 | 0.93 |
| moe | 0.752, 0.750 | 0.597, 0.651 | 0.83 |
| dropless_moe | 0.187, 0.174 | 0.209, 0.169 | 1.05 |
| neural_operator | 1.010, 1.078 | 1.062, 1.205 | 1.09 |
| corpus_stats | 0.051, 0.067 | 0.068, 0.061 | 1.09 |
| decoder | 0.853, 1.077 | 0.882, 0.913 | 0.93 |
| unet, again with 20 steps or more | 0.154, 0.136, 0.157 | 0.185, 0.179, 0.154 | 1.16 |
| corpus_stats, again with 20 steps or more | 0.052, 0.062, 0.059 | 0.054, 0.061, 0.060 | 1.03 |
| dropless_moe, again with 20 steps or more | 0.164, 0.202, 0.159 | 0.206, 0.197, 0.164 | 1.20 |
| unet, a third time, without comparing answers | 0.154, 0.180, 0.176, 0.194 | 0.141, 0.185, 0.153, 0.149 | 0.85 |

This machine cannot resolve 3%. In profiles, a worker's arithmetic fell from 148 to 131 ms for `unet`, and from 815 to 657 ms
for `neural_operator`. We suspected the longer polling of slowing `unet`, but without it the third series took 0.156, 0.200, 0.191 and 0.137 s. `dropless_moe` and `corpus_stats` were not profiled.
`decoder_unrolled` has no row, because 66007733 stopped at its check of an idle worker's memory.

## On a quiet machine

We measured again on a quiet machine of 32 cores, once at 43de503b and once, on a second such machine, at 0a223cc0. It is an AMD Zen 3 with **no AVX-512 and no bfloat16 instruction**,
so it shows the fallbacks. Eight of its cores peak at 0.72 to 0.76 TFLOP/s, under half of the Zen 5's. It ran nothing else, but its host has other tenants: 66007733's float32 step ranged from 1.80 to 3.01 s.
A star marks a run that was side by side with up to three others, each on eight cores of its own. The rest ran alone.

These are single runs of eight steps.

| | Step, s | 66007733, s | PyTorch, s | Speed-up over PyTorch | Share of the peak | Target |
|---|--:|--:|--:|--:|--:|---|
| float32, 43de503b* | 2.49 | 2.32 | 4.29 | 1.72 | 47% | **missed** |
| float32, 0a223cc0 | 2.44 | 3.01 | 4.01 | 1.64 | 50% | **missed** |
| bfloat16, 0a223cc0* | 2.31 | 2.67; 2.27 on the first machine | 47.6 and 50.1, for two steps | | | no fair test |
| float32 at 2,048, 43de503b* | 4.78 | 9.58, on the second machine | 8.92 | 1.87 | 58% | **missed** |

PyTorch's bfloat16 step takes twelve times its float32 one on this processor, so that ratio says nothing of Meshcut. The first run of that row was cut off at 150 s, and three earlier ones
at five minutes, probably for this reason. The row's systems were then run by themselves, as was 66007733, so those losses were not compared.

`benchmarks/builds.py` took 12 steps a run, with `MESHCUT_IDLE_MIB=200`, and the answers agreed. The rows marked (1) are of 43de503b.

| Example | 66007733, s | After, s | Ratio |
|---|---|---|--:|
| corpus_stats | 0.114, 0.088, 0.089 | 0.109, 0.128, 0.096 | **1.22** |
| corpus_stats* (1) | 0.076 | 0.102 | **1.35** |
| corpus_stats* | 0.095 | 0.131 | **1.38** |
| decoder | 1.796, 2.075 | 1.964, 1.823 | 0.98 |
| decoder* | 2.275 | 2.983 | **1.31** |
| unet* | 0.369, 0.401, 0.357 | 0.402, 0.405, 0.336 | **1.09** |
| decoder_unrolled* (1) | 1.677 | 1.720 | 1.025 |
| moe* | 1.309 | 1.304 | 1.00 |
| dropless_moe* | 0.662, 0.508, 0.551 | 0.613, 0.544, 0.445 | 0.99 |
| long_context* | 1.162 | 1.107 | 0.95 |
| state_space* | 0.793 | 0.738 | 0.93 |
| vit* | 1.281 | 1.185 | 0.93 |
| recommender* | 0.943 | 0.811 | 0.86 |
| gqa_lm* (1) | 1.345 | 1.096 | 0.81 |
| neural_operator* (1) | 1.387 | 0.967 | 0.70 |
| lstm* | 2.428 | 1.334 | 0.55 |

So the target that no example is over 3% slower is **missed**. `corpus_stats` was slower in four pairs of five. `unet`'s ranges overlap, and the decoder's 1.31
did not repeat alone. That also shows how little a single pair proves, for the gains too.

## `corpus_stats` and `unet`, profiled

Both have the release's very plan. Over 60 steps of `corpus_stats`, XLA's loops took 14,842 samples before and 14,871 after, the rest of jaxlib 4,510 and 4,674, and the batch loader 2,536 and 2,582.
So **we found no cause in the code** on a Zen 5, and had no Zen 3 to profile. Its loader needs as much time as a worker's arithmetic, so nine busy processes share eight cores, and the step depends on how Linux places them.

Our guess was that the longer polling keeps the loader from a core. That was wrong: with four workers and a loader as heavy, the step took 0.095 to 0.142 s with it, and 0.124 to 0.153 s without, and it won all five pairs.

The profile did show that XLA's merge sort was a quarter of the arithmetic. A radix sort now serves every sort by one key of up to 32 bits (425483f3). On 2x2, in turn and with equal digests, the release
took 0.111, 0.102 and 0.121 s, and this build 0.088, 0.096 and 0.083 s. What is left is mostly a scatter that misses the cache, and a minimum over columns whose operand XLA stores.

| Two million elements, in ms: XLA, radix | Lines of 64 | Lines of 1,024 | One line |
|---|--:|--:|--:|
| int32 | 39, 25 | 56, 15 | 120, 18 |
| float32 | 179, 35 | 286, 18 | 632, 27 |
| float32 with int32 values | 229, 44 | 350, 33 | 722, 25 |

It costs memory where there are many lines, since ranks and positions are arrays of their own: these calls held 1.5 times as much. With one line they held 0.5 to 0.8 times as much.

For `unet`, our kernels and XLA's loops took 29,600 and 36,000 samples before, and 27,900 and 29,800 after, in two pairs on a busy machine. We changed nothing for it.

**Float32 has not moved.** In a profile of four workers with the same batch each, the kernels for matmuls and attention had 75% of the samples, XLA's loops 6%, and copies and the transport 5%.
From 60% of the peak, 70% would need more than half of everything but those kernels to go. By the planner's costs, recomputing nothing would save 6%, and that does not fit the cap.

## On a quiet machine again

`benchmarks/builds.py` alternated 66007733 and the new build on 32-core Zen 3 machines, with `MESHCUT_IDLE_MIB=200`, and the answers agreed. Each figure is the median of a run of 8 to 40 steps.
A star again marks rows that ran side by side with up to three others, each on eight cores of its own. The rows marked (1) are of 81ae4ef4, and the rest of 52a2119f on another machine.

| Example | 66007733, s | After, s | Ratio |
|---|---|---|--:|
| corpus_stats | 0.079, 0.081, 0.076 | 0.084, 0.089, 0.079 | **1.07** |
| corpus_stats* (1) | 0.082, 0.089, 0.073 | 0.095, 0.088, 0.097 | **1.16** |
| lstm* | 1.650 | 2.026 | **1.23** |
| moe* | 1.276 | 1.554 | **1.22** |
| state_space* | 0.751 | 0.797 | **1.06** |
| gqa_lm* (1) | 1.239, 1.658, 1.107 | 1.311, 1.137, 1.455 | **1.06** |
| decoder_unrolled* (1) | 2.434, 1.682, 1.677 | 1.985, 1.772, 1.743 | **1.05** |
| decoder, "small" on 4x2 in float32 | 1.707, 1.591 | 1.686, 1.679 | 1.02 |
| decoder* | 2.098 | 1.885 | 0.90 |
| unet* | 0.297, 0.403, 0.347 | 0.256, 0.346, 0.379 | 1.00 |
| vit* | 1.435 | 1.419 | 0.99 |
| long_context* | 1.227 | 1.197 | 0.98 |
| dropless_moe* (1) | 0.311, 0.288, 0.290 | 0.275, 0.280, 0.260 | 0.95 |
| recommender* (1) | 0.919, 0.641, 1.011 | 0.682, 0.866, 0.886 | 0.94 |
| neural_operator* (1) | 1.283, 1.370, 1.154 | 1.170, 1.449, 1.073 | 0.91 |
| decoder, "tiny" on 4x2 with `--engine jax`* | 0.165, 0.107, 0.138 | 0.124, 0.158, 0.121 | 0.90 |

So the target that no example is over 3% slower is still **missed**. `corpus_stats` was slower in five pairs of six, and in all three that ran alone. The other rows in bold are unresolved, as are most of the gains:
starred runs of one build differ by up to 58%, and the earlier single pairs of `lstm` and `moe` gave 0.55 and 1.00.

A series of 8a1fd980 met an overloaded host, where steps took several times as long and most rows ran out of time. The two that ended gave 1.28 for `unet` and 1.04 for `state_space`.
The pair of "small" on the jax engine ran out of time on both machines that tried it.

## Turns of half a second

None of the tables above can resolve 3%, because the machine's speed drifts between runs. `benchmarks/builds.py` now trains both builds at once on the same eight cores, and pauses each
for half a second while the other runs. Given the same build twice, it printed 0.964, 1.012 and 0.989 for `lstm`, while the step itself drifted from 2.3 to 1.3 s.
It takes the mean step, so it counts the audit's repeats when they fall in a turn. It compares the builds' first metrics, but no longer the digests of repeated runs, which now end at different steps.

On a quiet Zen 3, with four examples side by side, 147b22a5 took this long as a ratio to 66007733. Each figure is from 15 s of turns.

| | | | |
|---|---|---|---|
| corpus_stats | **1.089, 1.099, 1.107** | unet | 1.016, 1.030, 1.005 |
| recommender | **1.040, 1.026, 1.041** | moe | 0.974, 1.037, 1.017 |
| vit | **1.015, 1.034, 1.043** | neural_operator | 1.003, 0.990, 1.001 |
| state_space | **1.033, 1.014, 1.031** | gqa_lm | 0.975, 0.977, 0.989 |
| long_context | 1.020, 1.018, 1.010 | dropless_moe | 0.937, 0.933, 0.939 |

The other three ran out of time. So the 22% of `moe` and the 6% of `gqa_lm` had been noise, and `corpus_stats` was real.

## The polling was the cause after all

A profile of `corpus_stats` on that machine, by process, showed it. Under the release the cores were idle for 8% of the time, each worker had about 10% of the samples, and the loader 8%.
Under the new build no core was ever idle. Seven workers had 12.3% each, and the eighth had 5.6%, since it shared its core with the loader for the whole five seconds.
Linux moves a waiting thread promptly only to a core that goes idle, and with 20 ms of polling none did. Our earlier trial had four workers on a busy machine, and misled us.

We timed five variants in turns with the release (a5d963c5, db8b9e22). In the last, a worker that Linux has kept from its core for 5 ms between two waits tells the others, and for the next second all poll for only 2 ms.

| Ratio to 66007733 | 20 ms | 2 ms, as in the release | 20 ms, with `pause` | 2 ms, with `pause` | **20 ms unless crowded** |
|---|---|---|---|---|---|
| **Quiet Zen 3** | | | | | |
| corpus_stats | 1.14, 1.06, 1.11 | 0.92, 0.93, 0.92 | 1.17 | 0.90 | 0.92, 0.94 |
| decoder | 1.04, 1.02 | 1.03, 1.02 | 1.03 | 1.03 | 1.04 |
| recommender | 1.00, 1.03 | 0.98, 1.02 | 1.03 | 1.01 | 1.02 |
| state_space | 1.07, 1.01 | 1.03, 1.00 | 1.05 | 1.04 | 1.01 |
| unet | 1.04 | 1.02 | 1.03 | 1.03 | |
| **Zen 3 on an overloaded host** | | | | | |
| corpus_stats | 0.95, 0.88 | 0.98, 1.00 | 0.91, 0.87 | 1.00, 0.96 | |
| recommender | 0.98 | 1.04 | 0.95 | 1.11 | |
| state_space | 0.93 | 1.01 | 0.89 | 1.07 | |
| vit | 0.99 | 1.16 | 0.94 | 1.20 | |
| **Busy Zen 5, four workers** | | | | | |
| corpus_stats | 0.99, 1.00 | 0.87, 0.91 | | | 0.93, 0.92 |
| decoder | 0.97, 0.97 | 0.98, 0.98 | | | 0.99, 0.97 |
| unet | 0.97, 0.99 | 0.99, 1.02 | | | 0.99, 1.02 |

The first figures of `recommender` and `state_space` under "Quiet" are from the overloaded machine, once its steps were back to their usual length.

So long polling costs about 20% beside a heavy loader, and 1 to 2% on a quiet Zen 3, perhaps because virtual cores share physical ones. It gains 1 to 3% on the Zen 5, and up to 15% where the host is slow to give a halted core back.
We kept the last variant, since it ends the large loss and should keep the large gain, though it has not met an overloaded host. It costs two reads of `/proc` in each wait of over 50 microseconds.
No test covers it, since any would depend on the machine's load. The `pause` instruction changed nothing that we could tell from noise.

## What is left of the difference

These are a worker's milliseconds in one step on the Zen 3, for 66007733 and then db8b9e22, while both shared the same cores.

| | Our kernels | XLA's loops |
|---|---|---|
| recommender | 634, 653 | 167, 168 |
| state_space | 598, 607 | 128, 138 |
| vit | 1,116, 1,116 | 115, 124 |
| decoder | 1,389, 1,553 | 134, 119 |

The loops' 8% in two rows is 1% of a step. It is probably the price of [rounding every product](rounded-products.md), which wider vectors cannot win back on this processor.

**The decoder has another plan.** The release takes two microbatches and recomputes almost nothing. With attention fused, one microbatch fits, at the price of 8% more arithmetic. The planner prefers that, since by the default
target's costs it saves 70 ms of communication and more of memory traffic. But those costs put the step's transfers at 240 ms, and the profile has about 100 ms in the transport and its copies.

## After the change of polling

At e82d2448, on another Zen 3, the ratios to 66007733 were 0.939 and 0.926 for `corpus_stats`, 0.997 and 1.014 for `lstm`, and 0.978 and 1.024 for `decoder_unrolled`.
The decoder's only figure with this polling is the 1.04 above, and `vit` was not timed again. So the target of 3% is still **missed**, by about a point.

One run of `cpu_steps.py` with the long polling, with eight workers on six busy cores of the Zen 5, took 1.46 s in float32, 0.89 s in bfloat16 and 3.20 s at 2,048. That is 1.82, 2.15 and 2.35 times as fast as PyTorch.
In bfloat16 all our kernels, attention included, took a worker 331 ms, where its matmuls would take 276 ms at the peak. So we did not try to win back the cost of attention's first sweep.

With the final kernels and polling, `cpu_steps.py --steps 6` had eight cores of the Zen 5 to itself, while about 16 others were busy. These are medians of three alternating runs, with the worst in brackets.

| | Meshcut, s | PyTorch, s | Times as fast | Share of the peak |
|---|--:|--:|--:|--:|
| float32 | 1.25 (1.34) | 2.31 (2.49) | 1.85 (1.80) | 53% (45%) |
| bfloat16 | 0.74 (0.77) | 1.52 (1.75) | 2.05 (1.96) | 48% (47%) |
| sequences of 2,048 | 2.62 (2.67) | 5.57 (5.72) | 2.12 (2.08) | 55% (55%) |

Both systems were slower than when float32 reached 60% with 0.92 s, and PyTorch took 1.86 s. So the machine varies by more than the builds do.

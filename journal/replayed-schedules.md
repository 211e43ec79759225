# Replaying XLA's schedule

Nothing here ran on a GPU. A *replay* walks the schedule that XLA has compiled for H100s, at the planner's own rates, with one stream for kernels and one for collectives
(`backends/accelerator/schedule.py`). It charges nothing for a kernel that runs beside a collective, so a program that overlaps as planned replays a little under its timeline.
The predicted step is the longer of the two. No rate was changed.

[An order of our own](own-order.md) has since replaced the deadlines below.

## XLA gave up overlap above 65 GB

Its scheduler has a memory limit of its own, at 76% of the device, and makes collectives synchronous to stay under it. The cap and the certificate already bound the memory,
so `xla_gpu_memory_limit_slop_factor` is now too large to matter. A 70B on 512 devices replayed in 12.9 s before and 10.5 s after, for 0.4 GB more. Factors of 120, 140 and 1,000 gave
the same schedule. Both figures counted half of attention's time, a mistake that has since been mended.

## Where a loop's collectives end

XLA starts a collective as late as its estimates allow, and those are far out: it took one matmul for 706 ms, and cuDNN's attention for 10 µs. So a collective starts
about one matmul before the barrier that is its [deadline](gpu-module.md). These are the seconds that four plans of `benchmarks/large/jobs.py` wait, each lowered in five ways.

| | 70B, `batch=512` | 70B, `float8=row`, `batch=1024` | 27B | 8B |
|---|--:|--:|--:|--:|
| The timeline's whole step | 9.64 | 11.94 | 7.56 | 4.73 |
| The replay's, with the usual deadlines | 9.77 | 12.07 | 6.97 | 4.56 |
| Waits, with the usual deadlines, at 0.4 and 0.8 of a trip | 1.16 | 0.38 | 0.13 | 0.25 |
| at 0.2 and 0.6 | **0.30** | 0.80 | 0.08 | 0.25 |
| at 0.55 and 0.95 | 0.62 | **0.19** | 0.47 | 0.28 |
| after the longest matmul within reach | 0.73 | 1.55 | 0.34 | 0.25 |
| the usual ones, with each matmul's time given to XLA as `latency_metadata` | 0.84 | 0.51 | 0.23 | 0.26 |

No way wins everywhere, and the two that have a reason behind them win nowhere. So we let the replay choose. If a plan replays slower than its timeline and waits for over 3%
of the step, it is built with the two other pairs side by side, and the fastest that fits is kept. That is skipped if it would use up the compilation's allowance.
The pairs were picked on these four jobs, and no job was held out.

The choice is a field of the stored plan. At first it was among the numerics, but a resume on GPUs detects those afresh, and would have been refused.

## Not done

- **Two collectives at once**, as the timeline assumes for its two links. XLA has an option, but we cannot show without GPUs that NCCL's communicators never deadlock under it.
- **Comparing checksums one layer later.** The replay prices that all-reduce at its latency. What it really costs is each layer's slowest GPU, which only hardware can show.
- XLA's older estimator changed the 70B's waits from 1.16 to 1.06 s, and made an earlier plan's worse.

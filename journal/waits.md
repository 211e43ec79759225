# The waits besides planning

## The problem

An independent review timed a warm start of the "small" decoder at 4.6 s, its first resume at 7.1 s, and its `check` at 115 s. None of those searches for a plan twice, yet all were slower than their work.

## A cache hit

A hit still ran the passes that every graph gets, and then replayed the stored plan. A run's first resume missed altogether, because it asks for the bundle by its plan and numerics, which made another key.

| CPU seconds of a hit, one run each on a loaded machine | tracing | the first passes | the replay |
|---|--:|--:|--:|
| "small" on 4x2 | 0.2 | 0.13 | 0.39 |
| "deep" on 8x8 | 0.3 | 0.28 | 0.58 |
| the unrolled 18B decoder, while one pass was still quadratic | 1.7 | 32 | 1.9 |

`train` now looks for a *shortcut* first, which saves the last two columns. Its key is the graph as traced, with its source lines, and it names an ordinary entry. Each compilation also leaves a shortcut for its resume.
A job that has only moved in its file takes the long way once, and still finds the entry.

- **What it costs.** The replay was a second check of the key ([fingerprint.md](fingerprint.md)), and a shortcut goes without it. A shortcut is written only by a command that compiled or replayed that very graph.
- **Not built: a lazy graph for every command.** `plan` and `check` read the planned functions anyway. Replaying them late had once handed out a bundle whose plan then failed.

A resume of SmolLM2 is now a hit, and still took 21 s on six busy cores. Imports take 8 s, recording the model 3.5 s, and the rest of the command 2.5 s. The batch loader then builds the model again for its
schedule, for 2.5 s, before a step of 3 s. So the aim of 6 s needs a resume that does not wait for PyTorch's imports.

## `check`

Comparing took 50 of the 115 s. Each leaf was widened to float64 and passed over about forty times, with a new array each time. The reference also ran again for each forced rewrite, and now runs once a step.

| Comparing four leaves of 8 million elements, on two cores | seconds | CPU seconds |
|---|--:|--:|
| whole arrays | 2.5 | 4.6 |
| chunks of 131,072 | 3.2 | 3.2 |
| chunks of 32,768 | 1.9 | 1.9 |
| chunks of 32,768, on four threads (93924451) | 2.3 | 3.2 |
| chunks of 16,384, on four threads | 1.2 | 1.7 |
| chunks of 16,384 | 0.40 to 0.49 | the same |
| **chunks of 8,192** | 0.48 to 0.52 | the same |
| chunks of 4,096 | 0.7 | 0.7 |

We expected the processor's cache to decide the size, and threads to help. The cliff is instead near 128 KiB, where `malloc` begins to map each temporary afresh, so we stay a factor of two below it.
Threads lost on two cores, presumably to the interpreter's lock, and were not timed alone on more. The errors agree with the old ones to 14 digits.

Raising `malloc`'s thresholds for the whole process did nothing for compilation: a share of the fuzzer took 19.3 s against 17.8.

## Results

These are single runs of `benchmarks/waits.py`, each alone on [a quiet machine of 32 cores](cpu-step.md#on-a-quiet-machine). The release's starts ran on the second machine and 43de503b's on the first, so small differences mean little.

| seconds | 66007733 | 43de503b | target |
|---|--:|--:|---|
| "small" on 4x2, cold | 16.8 | 15.5 | |
| its first resume | 6.3 | 4.1 | |
| warm | 4.9 | 4.1 | 3, **missed** |
| "deep" on 8x8, cold | 44.9 | 69.0 | |
| its first resume | 21.0 | 17.8 | |
| warm | 18.6 | 17.5 | 6, **missed** |

"deep" has two workers to a core here. Its cold start was slower because its first build missed the cap, which cost two more searches. [That is mended](planning-time.md#back-under-the-release).
Both runs reached our time limit during `check`. By itself, at 0a223cc0, `check` took 64 s, which **misses** its 40. The release's was not timed there.

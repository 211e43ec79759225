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

## Work that stood in line

Profiles of 147b22a5 showed little waste, but much that waited for its turn.

| Change | Why | What it costs |
|---|---|---|
| `train` starts its agent and coordinator before it imports JAX (2f1c2cb1) | The release did so. The display of estimates had come to import the compiler first, so the fork server's own import of JAX followed the command's. A test now guards the order | A stop signal waits for that import. Inside an extension's initialisation it became an `ImportError`, or was swallowed (105e254a) |
| A batch loader records a PyTorch schedule while the command compiles, and with the collector paused (2f1c2cb1) | It had begun only when the first batch was asked for | `make` runs in the loader even if the command then refuses |
| `check` measures each leaf once (255daf87) | A second pass asked whether an unchanged leaf would pass too. The first pass's norms rule that out for nearly every leaf | |
| `check` runs the reference, and lowers the next plans, while its workers load and compute (255daf87) | One side was always idle | The reference's memory and the workers' now peak together |

These are single runs of `benchmarks/waits.py`, in turns on four cores of a busy machine. The changes in a row were not timed apart.

| seconds | 147b22a5 | after | target |
|---|--:|--:|---|
| `check` of "small" | 69.6 | 59.1 | 40, **missed** |
| SmolLM2's first resume | 25.7 | 21.7 | 6, **missed** |
| of that, after the workers have started | 7.8 | 4.6 | |

**The warm start of "small" is level with the release's, and shows no gain over it.** On the same four cores it took 6.7 and 5.8 s, and the release 4.9 and 6.5. The workers started after 3.4 and 2.9 s, against 2.6 and 3.4.
147b22a5 took 5.1 and 5.6 s, but only its sources had cached bytecode. With none for any build or library, the workers started after 9.4 and 8.9 s at 147b22a5, 7.5 and 6.9 now, and 7.1 and 6.7 in the release.
About half of a start is imports and tracing, and half is `init` and the step itself.

**What stops "deep".** We profiled an eighth of it at ad09247d: all 48 layers with 64 examples on 2x4, under 512 MiB, on ten busy cores. Each worker has the same arithmetic as at full size, but another plan.
A warm start took 22.9 s. The workers had started after 6.9 s, and a later step took 8.0 s, which leaves 8 s for loading, `init` and whatever makes a first step slower.
A second start, under `py-spy`, took 17.9 s, with the workers at 5.4. Of the 689 samples of the workers' main threads, 643 were in the step itself, and the command had 67 in all.
So on one host the wait is mostly the first step, which alone outlasts the target here. The target is for eight machines, on which we have made no profile.

**What stops `check`.** Before the changes, a profile on three cores took 93 s: 5 to start, with no cached bytecode, 14 to compile the job, 15 to plan and build four forced plans, 9 to load workers, 23 in six calls on the mesh, 12 in the reference and 14 comparing.
More cores shorten the calls and the reference. The 29 s of compiling are mostly Python on one thread, and only fewer forced plans or other processes would shorten them.

**What stops SmolLM2.** Its workers start after 17 s, since a resume always imports the job and traces it. Importing PyTorch and Transformers alone takes longer than the target.

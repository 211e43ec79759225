# The start of a PyTorch job

**The problem.** TRL's usual script, with LoRA and packing on SmolLM2-135M, took 386 s to its first step, and 649 s for ten steps against `train()`'s 216. A warm start of a plain fine-tune took 34 s against eager PyTorch's 13.

## Where the time went

These are seconds of the main thread by `py-spy`, on four cores that other work shared. Each column is one run, so the small rows are noise.

| TRL's script, with an empty cache | Before | After |
|---|--:|--:|
| `make`, with Accelerate's `gc.collect` and the snapshots around it | 27 | 6 |
| Recording two steps, and the evaluation from two moments | 51 | 27 |
| The probe of the first batches and of 1,000 steps of the schedule | 62 | 14 |
| The proof of the export, without the wait for its fresh process | 21 | 13 |
| Tracing, planning and compiling | 27 | 21 |
| New shapes of the step in ten steps, and the first one's time | 3; over 100 | none |

We expected the operators of the recordings to be most of it. They were a sixth. The rest was bookkeeping, which grew with LoRA's many small modules.

## Each change by itself

| Change | Gain |
|---|---|
| A snapshot notes a module's empty tables of hooks, and looks into one only once it holds something | 15,047 objects became 2,865, and 0.53 s 0.12, at ten layers. A start takes about forty snapshots. |
| The probe of the schedule shows the recorded variables once, and not for each step | 41 s became under 3 |
| An installed module is searched for clocks and `math` again only if it has grown | That search was 8 s of 130 at ten layers |
| Fused AdamW, which is TRL's default, is recorded for two parameters of each kind, as the plain one was | About 4 s a recording |
| Accelerate's `gc.collect` is left out of `make` | 10 s |
| TRL's tests of a count are rewritten from the first attempt on | One `make` and one forward pass |
| A later step or an evaluation is recorded again only if it has changed what it came upon. The flags of `eval()` do not count | Two recordings of the evaluation in four |
| The export's fresh process imports while the draft is compared | Up to 14 s with an empty cache. It was not timed by itself. |
| A trainer's batches are padded up to four widths a doubling, and its evaluation's to one | All three new shapes. They had differed only in the length of `cu_seq_lens`. |

Padding costs a tenth more arithmetic on average where widths vary, by count. A grid that follows the run's length would cost less, but another `max_steps` would then change the data.

## The result

| On an EPYC | Before | After | PyTorch alone |
|---|--:|--:|--:|
| The plain fine-tune's warm start on eight cores, three runs in turn, with one digest | 39.4 s (34.8 to 47.9) | 32.1 s (30.1 to 32.8) | 8.3 s |
| TRL's script with an empty cache on four cores, twice, while all other cores were busy: to the first step | not run again | 154, 155 s | |
| The same, for ten steps and two evaluations | not run again | 234, 237 s | 139, 141 s |

So the trainer went from three times `train()`'s time to 1.7 times, though on two machines. **The warm start's aim of 15 s is missed by far.** Most of the changes help only a model of many modules, or a trainer.

**Wrong guesses,** both found by an independent test. Calling `eval()` before an evaluation's first snapshot saved a recording, but lost what `eval()` does to the weights, as when it merges an adapter.
And trainers were padded unless one of five methods was overridden, which missed `_prepare_inputs`, `prediction_step`, a patched layer and the user's attention. They now list what may be overridden, and share one test of the model with `lengths`. That test missed a patched loss, and now searches the libraries whole.

## What was weighed, and not built

| Option | Why not |
|---|---|
| Keeping recordings between starts | The tape compares with its own process's objects, so whichever process makes batches must record. Imports, two recordings and the first rerun alone take longer than 15 s. |
| Training on the cached program while that process records | The batch function runs among the recorded variables, so no batch exists before the recording. |
| Keeping the export's proof, keyed by the step's graph | A hook that acts only in eval mode is not in that graph. |
| Proving the export in a fork, beside the compiler | A fork lacks XLA's threads, and the proof computes constants. |
| Letting the second recording fill the tape's memo | By the profile it would save a third of one recording. |

**What stands in the way of 15 s** is a flat profile on one core: the imports that eager PyTorch has too, two recordings, the probe's reruns, and three forward passes for the export.

## A second look at the warm start

This is one start of 38 s on four workers and four cores of a busy EPYC, by `py-spy`, before the changes below. The workers' rows are from another start, whose first step ended after 37 s.

| | s | Does eager PyTorch have it? |
|---|--:|---|
| Importing the job's libraries, and its tokenizer | 6.1 | Yes |
| `make`, and two recordings | 10.7 | Only `make` |
| The probe, and joining the recordings | 3.6 | No |
| Checking the weights | 0.5 | No |
| Tracing in JAX, and the cache. This start missed the cache's shortcut, which cost 1.4 | 3.4 | No |
| The export's proof | 3.7 | No |
| The rest of the command, with importing JAX | 1.6 | No |
| The workers load the code, run `init` and read the weights | 3.3 | Only the reading |
| The first step, whose memory is all new | 5.5 | Yes |

**Half of a recording was the trace function.** It finds callbacks and tests of identity in the user's code. But Python calls it for every frame, and runs all code in its slow, unspecialised form meanwhile. With no trace function at all, the recordings took 4.1 s in place of 8.7.
It is now suspended while one of ATen's operators is interpreted. Eager PyTorch runs no Python there. Meshcut runs only its translations, so a single one of the user's keeps it on everywhere, as does a debugger.

These are seconds of processor time, in three alternating pairs. The machine's load made the same work vary by a factor of two, so the probe, which did not change, is there as a yardstick.

| Change | Part | Before | After |
|---|---|---|---|
| None | The probe | 2.0, 3.4, 3.7 | 3.8, 2.8, 3.5 |
| Suspending the trace function | The recordings | 5.3, 9.7, 10.0 | 5.2, 4.3, 5.6 |
| | The same, over the probe's time | 2.7, 2.8, 2.7 | 1.4, 1.6, 1.6 |
| | The export's proof, which records a step too | 3.9, 4.9, 4.5 | 3.9, 3.1, 3.0 |
| Trying each of bfloat16's values once, and not each weight | Checking the weights | 0.24, 0.47, 0.50 | 0.03, 0.02, 0.02 |
| Searching modules for a primitive's name in C | Tracing in JAX | 1.1, 1.9, 2.0 | 1.8, 1.1, 1.5 |
| The batch loader collects its garbage while the command plans | Two pauses before the first batch, which we took for the collector's | 1.8 in one profile | not measured |

Together that is about 6 s of the 38, by estimate. [The figures](../docs/figures.md) have the start as it is now.

**A wrong guess** was that the collector slowed the command. It took 0.4 s there.
Suspending the trace function above autograd too might save another second, but PyTorch's functions in C call the user's hooks, subclasses and operators.

**The floor of this design is above the aim.** The imports, two recordings with no trace function and the first step come to about 16 s on those cores, with no probe, no proof and no tracing in JAX.
The command's parts all hold the interpreter's lock, and the run's first entry names the export's description, so the proof cannot run beside the workers without a change to the log.

## The tape under `meshcut.open`

A step still waits for its check, which takes about 13 ms a layer and 6 ms for the smallest job. The aim of 2% is missed. The leader already commits no step that the caller has not heard of, so a step could run during its check.
But a stop commits every finished step, a refused step's metrics would be in the history, and going back needs an abort that only the leader can order. That is three changes to the protocol, for a tenth of a step on CPUs, and it was left.

# Fuzzing whole jobs

## The problem

An independent review found 27 faults in commit 3c9765a, eight of them silent wrong answers. The program fuzzer had passed
tens of thousands of cases on that commit. It could not have found most of them: it hands the compiler one function of flat
arrays, whereas these faults lay in pytrees, data loaders, flags, exports and the worker's memory. So `tests/fuzz/jobs` draws
whole jobs and their histories, runs the real commands, and compares with a Python loop over `jax.jit(step)`.

## Decisions

- **Nothing is shared.** The loop runs in its own process, which asserts that Meshcut was never imported. Exports are read
  with the safetensors library, and each worker's `VmHWM` is read from /proc as well as taken from `--json`.
- **Exact floats in place of a tolerance.** Values are multiples of a half, zeros of both signs, infinities and NaNs, and each
  update rounds to a small integer. Sums are then the same in any order, so states are compared bit for bit over ten steps and
  across a resume on another mesh. A tolerance for 8-bit floats would be 25%, and would hide a lost term. Only the part that
  trains a real network has one.
- **A job is a list of parts.** Generating source text would give more readable failures, but a list can be shrunk by dropping
  parts, and each part says for itself whether it changes the program. That is the only ground on which a job may be refused.
  A weak leaf that turns strong harmlessly, as in most real jobs, must run.
- **Subprocesses, although they cost.** A case takes 15 to 20 core-seconds, mostly in importing JAX, and so it carries up to
  six parts. Calling the Python API would be cheaper, and would miss the flags and the processes.

## Does it find the known faults?

On 3c9765a, with the flags that it lacked left out, 32 of the first 70 or so seeds failed. They showed static fields in the state
and in batches, weak leaves, the reused buffer, the scaled partial sum, the folded index, `platform_dependent`, the forgotten
`--keep`, unreported NaNs, the leaf named `__metadata__`, and memory over the bound from constants and from metrics.
The run was stopped there, so it did not show `top_k` of 8-bit floats, packed state or a thousand kernels, which rarer seeds
draw. Faults of the surroundings, such as signals, locks and failing disks, are the checker's and are not drawn.

## What it found once those were fixed

| Fault | Seen in | Fix |
|---|---|---|
| A resume without a `--set` that only affects `batch` trained on other data | the first 30 cases | a resume compares a sample of `batch(0)` |
| That check was skipped under `--allow-change mesh`, since a mesh may change the batch | 6 of 2,000 | not if a setting is missing |
| A cap equal to the uncapped plan's peak was refused. `init` aimed for half the cap, and its message buffers count against the step too | 2 of 2,000 | the last resort plans `init` and `evaluate` without the cap |
| Metrics of a million one-element lists held up the coordinator until leases ran out | 1 of 45, on a loaded machine | a budget for the numbers and lists in one event |
| A reader of `events.jsonl` could split a line that was being appended | the fuzzer's own reader, which had the same loop | one read, and then split |

After these fixes, seeds 0 to 1,999 were all clean, in ten minutes on 8 machines of 8 cores. 1,583 of them trained to the end of
a command, 1,114 resumed (172 on another mesh), 136 met a NaN, 247 ran under a cap and 143 also ran `check`. The refusals were
276 for a changing program, 111 for a cap at 80% of the plan's peak, and 105 exports of a leaf named `__metadata__`. The fuzzer
cannot prove that no plan fits such a cap, so it asks only that `plan` and `train` agree.

## Wrong guesses

- The first wrong answers after a change of mesh all had 2-bit or 4-bit arrays or a gather in them, so I suspected XLA's packed
  types, and wrote a reproduction that passed. What they had in common was the missing `--set`.
- I first meant to cap all metrics at 65,536 numbers. Measuring showed that a million numbers in flat arrays cost 0.2 s a step
  and that the step window adapts to that. It was the nested lists that took seconds.
- JAX cannot always be the reference. On CPUs, XLA crashes when it concatenates 2-bit integers, which left 11 of 2,000 cases
  without one, so those are no longer drawn. And its default reductions drop NaNs from a large maximum, so the loop turns them off.

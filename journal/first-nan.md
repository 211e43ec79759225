# Tracing a NaN to its line

**The problem.** A NaN was blamed on the first leaf in alphabetical order, which was an optimizer's. To find the cause, a researcher
had to train again up to the step before, export, and run that step on one device under `jax.debug_nans`. A large model cannot do that.
And `debug_nans` stops at the first NaN of any kind, although `where(x > 0, log(x), 0)` makes harmless ones in every step.

## Options

Only the last was built. The others lost on paper, so they have no figures.

| Option | Why not |
|---|---|
| `checkify`'s float checks | They blame harmless NaNs. They also put a reduction behind every operation, in the middle of the patterns that fused attention and stages look for. |
| A pass that returns "has a NaN" for every value, and a walk back from the leaf | It is wrong when one array holds harmless and harmful NaNs, and every array of a pipeline holds an idle stage's garbage. The reductions need a new plan, and XLA may keep their operands alive. |
| A shadow array of origins beside every value | It is exact, but doubles the activations, and a run under a tight cap has no room. |
| The origin in the NaN's payload | GPUs do not keep payloads, and bfloat16 has six bits. |
| **Gates and bisection** | Chosen. |

A gate is an elementwise select behind an operation. It replaces the NaNs that the operation has made, unless an argument allows them.
One executable then answers "do the NaNs that are made up to time t reach the state?", and workers bisect on t. Real NaNs flow through the
real program, so nothing has to know what discards one. Two more bisections find the device, and the first infinity without which there is
no NaN. The gates are added as the per-device program is emitted, so the plan and its collectives are the run's own.

## What it costs

The small decoder on 2 x 2 has about 1,600 gate times, so a search is about 16 steps, or 27 if an infinity came first. Bytes a device, as certified:

| | The step | With gates | The bundle's bound | With the search |
|---|--:|--:|--:|--:|
| no cap | 489,328,312 | 489,311,472 | 612,743,032 | 612,755,384 |
| a cap of 70% of that | 299,011,696 | 293,719,008 | 422,426,416 | 422,438,768 |

Compiling the gates took 26 s and 18 s, beside 9 s and 30 s for planning and compiling the job (single runs on a loaded machine). So a replay
compiles them only if the record has a NaN, and starts again if it meets one that it did not expect. On a cluster it always compiles them,
because the agents leave when the first scratch run ends.

For SmolLM2-135M under PyTorch, on three shared cores, the whole command took 249 s. Tracing each kind of gate once cut the time in Python from 44 s to 21 s.
With no experiment repeated either, it took 188 s, of which the search itself is under 27 s. Most of the rest is XLA, on the gates of 272 unrolled updates.

**A wrong guess.** I expected the gates to need the memory. It is the function that counts NaNs which adds the 12 KB, and a cap that equals the
plan's peak has no room for them. A search that saves nothing does without the 1.5 MB of buffers for saving, so that is tried first.

**Another.** At first only the state was traced. A loss of 0 / 0 was then blamed on a product in the backward pass, which is true, since the gradient does
not read the loss, but is not the line that anybody expects. So a metric that has turned NaN is traced too, and the earlier cause is shown first.

## Limits

- An operation that is not elementwise counts as passing a NaN on if any element of its operands is one. If such an operand has a harmless NaN,
  and the same operation makes a harmful one from infinities, the harmless one is blamed.
- A collective has no gate. If two devices' infinities meet in a sum, the operation that made the terms is named, with no device.
- All trips of a `while` loop share their times, so the first NaN there is the first in the body's order.

## What an independent review found

It took SmolLM2-135M through training, evaluation, a NaN, a replay, a fork and an export. It also compared five data sets with a plain loop on three workers, while workers
and the command were killed, paused and stopped during evaluations. Those all agreed, and each finished step had its print once. These were wrong:

| What | Cause | Now |
|---|---|---|
| After a resume with another setting or mesh, the replay of a sound earlier step exited with 1. | It took the run's latest record. | `replay` and `eval` take the record of their step. The log had kept them all. |
| `eval` of a run with `--keep 1` that was training said that its step was retired. | It opened the commit once to choose it, and again to read it. | One hold serves for both. |
| After a failed check, `replay` ran the steps before it and exited with 0. | Only `nan` events chose the step. | It replays the check. |
| A PyTorch evaluation's `int64` metric wrapped at 2³¹. | Only the step's were tested. | The evaluation is spoilt, and a print says why. |
| A last batch with less padding weighed less. | Any dimension that differed counted as the examples. | A later dimension counts only if all arrays differ. |

A replay still has one program. If the run changed at a commit that it has since retired, a replay across that step differs, and says why.

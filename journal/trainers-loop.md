# A trainer's own loop gives its batches

## The problem

Independent tests wrote 33 scripts in which `from_trainer` trained otherwise than `train()`, nearly all with exit code 0. They had four causes, and each imitated the library or guessed: epochs that were worked out by hand, weights that were swapped in two places, stand-ins for the data, and parts that were joined by the names of their classes.

## The loop

The trainer's `_inner_training_loop` runs in a fork, with a `training_step` that does nothing. So `set_epoch`, samplers, short epochs and `state.epoch` are the library's. It is the trainer that `make` has made, so a collator that holds it sees its count of steps.

| To resume late | 100,000 steps of a trivial dataset |
|---|--:|
| Fetch everything again | 230 s, from 2,000 steps |
| Let the loop run on placeholders, while the sampler's indices are dropped (chosen) | 12 s |
| The trainer's own way to resume | Not tried. Its hooks differ between 5.4 and 5.27. |

A skip is a guess, which the loop's replay proves in the background. It is wrong for a stream that counts its own passes, and for a collator that follows the steps, since Accelerate fetches one batch ahead. Those are replayed.

## What the two processes share

| Direction | How it is caught |
|---|---|
| The step changes the data, or `control` | A bounded snapshot of the data is compared around every check of a step. |
| The data reads what the step changes in the trainer or the model | The wall's tripwires, which the fork keeps. |
| The data changes what the step reads | The fork names those variables with each batch, and the step gets tripwires in them. |

Refusing every change that the data could reach was weighed. A `collate_fn` that is a method reaches the whole trainer, so any counter would have been refused.

## What recording each part costs

This is TRL's `SFTTrainer` with one tiny layer, two ragged rows a part and `pad_to_multiple_of=64`. Each figure is one run, four at a time on four cores of a busy machine.

| | 4 parts, joined (0.3.0) | 4 parts | 16 parts, joined (0.3.0) | 16 parts |
|---|--:|--:|--:|--:|
| Seconds to the first step | 36 | 30 | 34 | 59 |
| Seconds for a step with a new shape | 4 to 9 | 10 to 13 | 3 to 9 | 28 |
| Shapes in 100 steps | 6 | 88 | 5 | 100 |

So ragged rows with accumulation are right, but compile for nearly every step. A larger batch has neither cost.

**One part was to be recorded, with the gradients in the state and a selected update. That was not built.**

| Way | What stands against it |
|---|---|
| Each part is a call of the workers, and the runtime counts whole steps | It is the right design. It changes the trace, the loader, the ring, the worker, `open`, `check`, the search for NaNs, and the figures of tokens and flops. A place that missed a part would be silently wrong. |
| A scan over the parts in one program, with a branch for each shape | Every new set of shapes compiles all its branches again. Nothing shows that recomputation and tiling work inside those. |
| Pad a step's parts alike, and keep them apart | It guesses that the loss ignores padding. A z-loss does not. |
| [Prove that it does](padding.md) | That took a recording for each mix of widths. |

The first of these has since been built on the branch `steps`, and is not merged. It compiles 6 shapes for four ragged parts, has `train()`'s losses to 2e-7, and starts 16 parts in 48 to 63 s in place of 66 s or more.
But parts of one width step up to twice as slowly, since each computes and checks an update. What is left before it can be merged:

- the whole suite, and repeated runs of its three tests that start workers;
- a resume of a trainer's run of 0.3.0, and the memory of a large model, which now holds the gradients' sum;
- an independent test, and a decision on that slower step.

## Wrong guesses

- **That swapping a weight wherever it is held is enough.** Code also knows weights as members of a set, and by `id`.
- **That the data of a trainer from a function is real.** Its tensors are made in a recording, and so is the epoch of a Hugging Face stream. They now get their elements.
- **That an unchanged set compares equal to its copy, item by item.** Their orders can differ.

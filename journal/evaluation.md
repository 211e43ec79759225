# Evaluating whole data sets

**The problem.** An evaluation was one batch, inside training. A validation loss had to be measured in PyTorch, after an export.

## The short last batch

| Option | Why not |
|---|---|
| Drop it | The figure is not the set's. |
| Pad it, and give the function a mask | A function that ignores the mask is silently wrong, and a published model's loss takes none. |
| **Compile the function again for its shape** | Chosen. The planner splits any size, so it costs one more compilation, beside the others. |

An unmarked metric is weighted by its batch's examples, which is right for the usual `.mean()`. A mean over masked tokens needs its own weight, and nothing can guess that.

## Getting the batches to the workers

| Option | Why not |
|---|---|
| The whole set in the step's entry of the ring | The ring has at least three entries, and a set may be larger than memory. |
| Each batch granted by the coordinator, as a step is | Every batch would wait for a round trip, and the protocol would gain a second kind of progress. |
| **A second ring that the loader fills on demand** | Chosen. The agent and the coordinator know nothing of it: to them an evaluation is a long step. |

With a tiny function on two workers, 5,000 batches took 1.7 and 1.8 s, so making, feeding and adding up a batch costs at most 0.36 ms.

What this gives up: machines do not compare these batches, and a loader that is stuck on one is found only by the step's deadline, after a `slow` event.

`meshcut eval` is a scratch run whose one step is replaced by the evaluation. It ends before that step's save, so it writes no state.

# New shapes and functions, with no restart

## The problem

A run had one step, for one shape. A collator that pads to the longest row, which is what most fine-tuning scripts have, ended the run at its second batch.
Under `meshcut.open`, each new function or shape of a call cost a commit and new workers.

## The design

An *addition* is one function, compiled for the shardings that the state already has. Its name says all that it depends on, as in `step//4x96,4x96`.

- **It is pulled, by name.** A loader that meets a new shape asks for it, and so does a worker that lacks it. Requests go through the agent and the coordinator to the command, which compiles each once.
  Their code is not kept in the log. A resume or a new leader needs none of it, since the same batch asks for the same name, and the compiler's cache makes that quick.
- **No agreement is needed.** All ranks run the same functions in the same order, and each generation begins with none. So all load and unload alike. The hash of a batch covers its function's name.
- **A PyTorch step is recorded from the same moment for every shape,** on the first batch cut or filled up to size. A resumed run meets the shapes in another order, and must get the same programs.
- **The bound** is the largest peak of the functions that are held, plus the code of all. A worker unloads the least recently used to stay within the cap.

| Weighed | Why it lost |
|---|---|
| A commit and a new generation for each shape, as [schedules](schedules.md) have | Shapes come in any order. Every other step would read the state back. |
| The leader announces each function | It must then be in the log, or a new leader would not know it, and every step would wait for a round trip. |
| Compiling in each worker | That needs the compiler's memory under the cap, on every rank. |
| One program with symbolic sizes | The planner's choices and XLA's buffer assignment both need numbers, and the bound comes from them. |

Declared changes of shape still commit and plan afresh. A long sequence may want other shardings of the state, and only a new generation can give it those.

## Two things that a run has to record after all

A tester found that a resume missed an edit that shows only for a later shape, and that another `--memory` gave later shapes other plans, and the run another digest.

- A commit now has the hash of each shape's trace. It travels with the hashes of the batch, so it covers exactly the committed steps, under any leader.
- The run has the cap that its plan was made for. Storing each addition's plan would not do, since a shape that first comes after the resume must also get the undisturbed run's plan.

## Padding up to a few lengths was built, and taken out

Padding up saves shapes, but is right only for a step that ignores the padding.

| How to know that | Why not, or why |
|---|---|
| A list of models that honour `attention_mask` | The step's own arithmetic is where a mean over all positions comes in. |
| A proof on the graph | It would have to know that a mask makes a softmax zero, and follow that zero through the backward pass. |
| The first real step, both ways, on the workers | It needs a second copy of the state, under the cap. |
| Both recordings on the host, for a few tokens and random weights | Built, as `lengths=` ([the patch](additions/lengths.patch)). It is a sample and no proof. |

A tester passed that trial with four jobs whose answers padding changes: an accuracy that random weights make zero, a small loss over all positions in bfloat16, the same with a weight that begins at zero, and a hinge.
A collator's `pad_to_multiple_of` saves as many shapes, and is part of what the job means. So the option went.

## Padding up, shown for each batch

| Option | Why not, or why |
|---|---|
| The user declares the padding as part of the job, and the reference pads too | It is sound by definition. But a mean over all positions then changes silently when somebody adds `lengths` for speed. |
| Show from one graph that only the model reads the tokens | A graph does not show that Python has read a shape. |
| Pad inside the model's `forward`, and let the tape compare (chosen, `unpadding.py`) | The step's Python sees the true shapes, so it computes what eager PyTorch does. Equal graphs for each length are a proof for that batch. |

One thing is declared and not shown: that a causal model of Transformers ignores what is added on its right. Trainers rely on the same list to join parts and to pad to a few widths.
An independent test broke that twice. Under eager attention, a query on the left's padding sees no key, spreads over all, and predicts a row's first token. And Gemma 3 can be made to look both ways.
So the mask is now required, each attention module must say that it is causal, and each batch shows that no label is predicted from padding. Joined parts had had the first fault too.

The cost is that a step which masks its own metric rightly is not padded either.

## Padding up, proved from the recordings, was taken out too

[That proof](padding.md) was sound for the shapes that it saw, but trainers could afford it only for two widths of each length, and took the rest on trust. It also added 1,000 lines to a front end that was not to grow.
It was never released. [The patch](additions/padding.patch) puts it back, with its tests.

## Tables with `sparse=True` were taken out

0.3.0 refuses them, and no fix needs them. [The patch](additions/sparse-tables.patch) gives such a table a dense gradient under SGD and Adagrad, with its tests. It was never released.

## What it costs

A new shape is a trace, a plan and a compilation. Loaders run only a few batches ahead, so for a large model the workers wait for most of that.

The search for a NaN's line is compiled for the first shapes alone.

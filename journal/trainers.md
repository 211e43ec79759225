# Trainers, and the branches that they need

## The problem

Most people who tune a model write no step. An attempt to reuse TRL's `compute_loss` was refused after 82 s over a logged metric, and one with `Trainer` had to rewrite the loop, the epochs and the arguments by hand.

## The design

`make` calls the trainer's own `train`, and leaves it at `on_train_begin`. So checkpointing, NEFTune, mixed precision, the optimizer and the scheduler are the library's, in whatever release. A step is the body of its loop around `training_step`.
The run's own lists say which arguments, callbacks and overridden methods are honoured. Anything else that differs from its default is refused.

| Option | Why it lost |
|---|---|
| Rebuild the optimizer, the schedule and the rest from the arguments | It repeats 110 arguments' meaning, and goes stale with each release. |
| Record the trainer's `_run_epoch` | It is private, branches on `isnan(loss)`, and calls the callbacks. |
| Use the trainer's loader as any `DataLoader` is used | The next pass would fill a short batch, so every epoch after the first would differ from `train()`. |
| Multiply the batch size by the mesh | A job would then mean something else on each mesh, and could not be resized. |
| Always give `training_step` the whole step | `Trainer` takes a mean of means unless the model counts its tokens, and a router's loss couples rows. So that is done only for the libraries' own losses of causal language models (`joining.py`). |

None of these was built.

**Weights.** A trainer that has been made holds real weights, and 135M parameters are twice what a program may hold as constants. The model is loaded again with no data, and each tensor whose bytes agree gives way to the file's.
Trusting `name_or_path` would miss a resized embedding or a new head.

## Branches

TRL logs `x.item() if count > 0 else 0.0` and `x[mask].sum()`. A library's Python could already look at what the first eight batches share, but then a batch with no labels ends the run. nanoGPT's rate, a skipped step and a print every ten steps were refused too.

| Option | Cost for k tests in a step |
|---|---|
| Record the whole step once for each outcome, as for `GradScaler` | 2^k recordings, and as many for each batch's check. DPO has four tests in each part of a step. |
| Rewrite every function beforehand, as AutoGraph does | None, but all code then runs in another form, and a counter that only the first step tests loses its simple program. |
| Rewrite an `if` once it has been refused (chosen) | One more attempt at recording for each of the user's tests, and one for a library's function. |

The second branch starts from what the first has found, and a snapshot of what the branches name says what differs. So nothing is assumed about what a branch does.

## A real model

TRL's usual script, with three lines changed, tuned SmolLM2-135M-Instruct with LoRA and packing for ten steps on `data=2`. It ran once, on three cores that other work shared.
Its losses and both evaluations' equal `train()`'s in the four digits that are printed, and its adapter's `B` matrices differ by 8e-6. The export opens with PEFT and generates.
The first step came after 386 s, later ones took 4 to 6 s, and three more shapes took 23 to 37 s each to compile. The trainer's own script took 216 s in all. So the start is what to work on.

## Wrong guesses

- **That a branch changes only what it names.** `loss.backward()` reaches every parameter, so a backward pass widens the snapshot.
- **That running a branch with no data is harmless.** `if step % 100 == 0: torch.save(...)` would overwrite a checkpoint in every recording. An audit hook refuses such a branch before it acts.
- **That masking the result is enough.** `log(x[x > 0]) * w` gave `w` a NaN gradient from the elements that were left out. Each operand now passes through the mask.
- **That a trainer's steps leave it as it was.** DPO turns checkpointing off and on for its reference, and Transformers adds a hook each time.
- **That the tiny models of the tests stand for a real one.** SmolLM2's tokenizer has 49,000 merges, which every snapshot walked: the recording had taken five minutes and 8.8 GB when it was ended. And its table of positions, computed by PyTorch, differs in last bits from the recorded loader's, so its export was refused.
- **That a stream needs no care.** An independent test found other batches than `train()`'s at a stream's end, with workers and with a shuffle. It also found that joined parts change `longrope`, and that `sync_gradients` was never false.
- **That an `if` assigns only in its branches.** That test also got wrong answers from a `:=` in a test, from `t_()` in a branch, and from two variables that share a new list.
- **That a folder's model is called as the step calls it.** TRL gives its patched `forward` an option that no reader does, so the proof leaves out such options.
- **That logged figures may differ a little.** Joined examples gave TRL's means over the whole step, and a stream's `state.epoch` ignored its passes. Each batch now says which part each example is of, and where in its pass it is.
  Calling `compute_loss` again for each part would have repeated no formula, but DPO's calls its reference too, and each part adds to the recording. Mending this also showed that DPO joined a stream's short last part, which changed the loss.

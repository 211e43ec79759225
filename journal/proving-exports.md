# Proving that an export opens as the trained model

## The problem

Eleven reproductions showed `export --huggingface` writing another model, mostly with exit code 0. Five had one cause: a base counted as unchanged unless it differed in a listed way
(`altered_in_bases`, `copied_from`, `_changed_by_loading`). The list missed a pickle, a revision, a config, a dropped layer and a merged adapter, with relative errors of 0.65 to 1.5 in the logits.
The other six had another: nothing ever asked the reader what it made of the folder.

## The design

`frontend/torch/exports/` records the library's loader on a draft whose arrays have no data, and compares the result with the trained model. A mend is only a proposal, which the same comparison judges.

- **Weights** are compared by where their elements come from (`sameness.py`). The published layout of a mixture of experts has one array for each expert, which the loader stacks again, so equal calls are too strict a test.
- **Operations** are compared by recording both models on the step's own arguments.
- **The config** is compared only for a base that is left out. That check lists the ways to be the same, so an unknown setting costs a copy of the base, and never the answer.

| Option | Why it lost |
|---|---|
| Add five more ways to differ | The tests' tables now have 27 ways to load and alter a model, and no end in sight. |
| Always export the base | 16 GB beside an adapter of 30 MB for a model of 8B parameters, and it does nothing for the other six. |
| Load real weights and compare logits | It holds the model in memory twice, and needs a tolerance. |
| Compare modules' classes, attributes and hooks | It refuses hooks that only watch, as Transformers' own do, and cannot see into a closure. |
| Run the whole step on the opened model | The optimizer and the user's variables hold the trained one. |
| End `train` when the proof fails | A job that patches its model and never wants a folder would stop working. So `train` says it at the start, and only the export is refused. `--unproved` then keeps the weights within reach. |

None of these was built.

## Wrong guesses

- **That equal code is one routine.** Setting `config.pad_token_id` after loading gives the opened embedding a padding index, and so another routine. Routines are numbered by their jaxprs.
- **That a loader only cuts, joins and casts.** BERT's pads its bias by nothing. Seven of the first 37 architectures were refused for that.
- **That `eval()` only sets flags.** Transformers' can drop a patched `forward`, which would hide it from the comparison. The flags are set directly.
- **That any cast is harmless.** A float32 base that was loaded in bfloat16 and widened again has other values, and an older test demanded that it be left out. Casts that lose digits are now counted.
- **That the opened model is the reader's.** It is built in the job's process, so an independent test's patch to `LlamaAttention.__init__` was in both models, and the export passed with a loss of 4.52 for 4.02.
  A watcher then noted the user's code in the loader, and classes that were not their file's. It missed a constant, and [a fresh process](#a-fresh-process) has replaced it.
- **That the device makes no difference.** A move of an expanded tensor is a copy on the mesh and nothing on the host, so the opened model takes the trained one's devices too.
- **That a step calls its model.** One that calls `model.forward` hid a patch to that method.

## A fresh process

A job set `ACT2FN["silu"]`, and its folder opened with another activation. No code of the user's ran in the library, so the watcher saw nothing.
Both processes now open the draft, repeat the step's calls on placeholders, and hash each result together with all the calls behind it (`outcome.py`).

| Option | Why it lost |
|---|---|
| Compare the library's globals with a fresh import's | Caches and lazy tables differ in any two processes, so it needs a list of exceptions. |
| Import the library a second time in the job's process | It misses a constant in PyTorch, and a subclass of the user's keeps the first copy as its base. |

Neither was built. The fresh process spends about ten seconds on imports, so a confirmed hash is cached, and a warm start only opens the draft once more. A patch that changes no result is no longer refused.

The step's calls used to end at the first call of the whole model, and only calls of modules counted. So a temperature in a method such as `score` was missed. The step now runs to its end, without its backward passes,
and any method of the model's classes that returns a new tensor is a call to compare.

## What it costs and finds

`python -m benchmarks.pytorch.export_proof MODEL [--lora]` gives seconds of CPU for one run each, on a loaded machine. Planning and compiling come on top, and have not changed.

| Model | Recording the job, in 0.2.0 | Describing, in 0.2.0 | Describing and proving | Memory that the proof adds |
|---|---|---|---|---|
| Llama, 8B | 25.6 | 0.8 | 4.2 | none |
| Llama, 70B | 62.8 | 2.1 | 9.8 | none |
| The same, with LoRA | 92.6 | 10.2 | 20.1 | none |
| Qwen3's mixture, 235B | 107.1 | 32.8 | 53.9 | 0.37 GB |

These were taken before the library itself was checked. A resume pays the same, since the library or the base may have changed.

Of 315 cases of `benchmarks/pytorch/sweep.py` that could be recorded, which include every architecture, 308 were proved. Four were rightly refused, because the sweep changed a router's `top_k` and not its config, which it now does too.
Youtu's and Funnel's loaders zero a trained row of the embeddings, in eager PyTorch too, so those are rightly refused. Zaya's overwrites an element of a frozen buffer with the value that it already has, and is refused needlessly.

## Buckets

A bucket cannot replace two files at once, and `.replaced/` with its rollback only narrowed the moment. Refusing every finished export would be simplest, but would break the usual loop that exports to one URL,
where a single index or adapter changes. So that case stays, and any other is refused before the first request.

## Weights that NumPy has drawn

A count of a NumPy weight's zeros is the constant 0, and a mask of its other elements is all ones. No look at the values tells those from an optimizer's state, and watching NumPy's calls (`statistics.py`) missed whatever ran before `init`.
Refusing every such weight would also refuse Adam beside it, and a table of sines that the file merely repeats. So `init` is traced once more with `jnp.zeros` and `jnp.ones` made from a counter,
and a leaf is accepted only if no constant goes into it, or if it is a draw. A typed learning rate beside such a weight is now refused, which is the price.

## Earlier releases' commits

An adapter of 0.1 is refused unless checksums show that its base is as it was loaded. A description of 0.2.0 cannot be proved without the job, and refusing all of them would lock up every stored run whose job is gone.
They are exported with a warning, and the next `train` of the same program replaces them with a proved one.

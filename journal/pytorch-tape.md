# Running a PyTorch step's Python for each batch

**The problem.** [The wall](pytorch-wall.md) watched every variable that a step could reach, and recorded the step again when one changed. It was right only if its list of hiding places was complete, and each review found
another. For a compiled library it had a budget of time, and then trained on. Four more wrong answers came from guessing what a step could see of a batch: its strides, its private attributes and its numbers.

## The two designs

- **The wall** of 0.2.0. [This patch](pytorch-tape/wall.patch) puts it back on 9cd4ca5f.
- **The tape** runs the step's Python for each batch on tensors with no data, and compares the graph with the recording. No list of variables decides whether a step is right.

`python -m benchmarks.pytorch.ordinary_jobs` has 30 jobs, each beside a plain eager loop. The model that wrote the tape wrote them too, knowing where the wall was weak, so the counts are no sample of users' code.

| | The wall | The tape |
|---|--:|--:|
| Of 23 jobs that one program can run: right | 10 | 22 |
| Refused, stopped or crashed, needlessly | 13 | 1 |
| Of 7 whose arithmetic changes: refused before the first step | 1 | 3 |
| Stopped later, with no wrong step | 5 | 4 |
| Crashed | 1 | 0 |
| Wrong, of all 30 | 0 | 0 |
| Known wrong answers in `docs/limits.md` | 5 | 1 new one, which the wall had too |
| A loader's time for a step of 2, 8 and 32 layers, in ms | 1.2, 1.9, 6.7 | 33, 105, 392 |
| `train` at 8 layers of 512, three runs in turn, in ms a step | 700, 655, 699 | 701, 661, 716 |
| At 32 layers of 256 | 794, 729, 797 | 755, 708, 787 |
| At 8 layers of 16 | 6.0, 5.5, 6.0 | 105, 103, 105 |
| Lines of source, with `deliver` | | 110 more |

Both refuse the job whose progress bar writes to a `StringIO`, since that grows in each step.

Of the sweep, only 85 cases were run with the tape, on a busy machine. None differed, and none was refused by the tape. Three were refused for their exports, which is [another matter](proving-exports.md).
The wall's sweep was not run again; its results are those in `docs/figures.md`.

**The tape was kept,** because it is right by construction and refuses far less. It loses on cost, and two aims were missed.

- A step of over 0.5 s was to pay under 2%. That holds under `train` up to about 35 layers, since loaders work ahead. A deeper model whose step is shorter than 13 ms a layer waits for its loader.
  Under `meshcut.open` nothing is known ahead, so the whole time is added. `pure=True` is the way out, and it is off because it ignores a change silently.
- About 1,000 lines were to go. The seal, `callbacks.py` and `registries.py` were to be among them, and stayed. A tape compares only with its own process's recording, and a counter that is not in the state starts again with each process.
  So without them a file that changes during a restart, or a count in a package, would have turned from a refusal or a right answer into a wrong one.

The wall also refused some jobs sooner. A step that reads an epoch which `batch` sets stopped when the epoch first changed, and now stops when the arithmetic does.

## What made it fast enough

The first estimate, from a prototype on meta tensors, was 6 to 10 ms a layer. These are 8 layers in processor time, on a busy machine.

| Version | Seconds |
|---|--:|
| A plain recording, with no snapshots and no tracer. AdamW's arithmetic on stand-in numbers took 60% | 0.75 |
| With the memo: hash consing, a look-up for each operator, and one for a whole update of `torch.optim` | 0.16 |
| With questions such as `x.shape` passing the function mode, and the state bound outside it | 0.14 |

The memo's two kinds of look-up were not timed apart. What remains is mostly PyTorch's dispatch to Python, twice for each operator.

| Tried or weighed | Why it lost |
|---|---|
| Comparing each operator with the next on a list, as the prototype did | It stops a step that computes a norm for a log now and then. Judging a mismatch by a second run lets a hidden counter pass the very step that differs. |
| A tape of functions above autograd (not built) | It never runs a hook or a custom `backward`, which read variables too. |
| Undoing a rerun's assignments | That was the first version. `GradScaler` fills a dict and then replaces it, so the old one came back full. A step's variables now go on, and only their tensors are put back. |
| A tripwire for a number that counts the calls of `batch` | It refused a step that prints the time of loading. The number is now raised by a billion, and the graph compared. |
| Trusting the next step's refusal when a step sets a flag | That step was committed, and a resume forgot the flag. A step that sets a variable is now run twice. The figures above are from before this. |
| Skipping that second run for a variable that has changed before | A stage's name changed harmlessly once, and its next change was refused a step late. So a step that changes a variable each time now pays for two runs. |
| Comparing only the bytes, flags and hooks of tensors from outside `make` | A loop could replace a weight, or drop one from the optimizer. Every place of the model and the optimizer that the recorded variables hide is now compared. Clearing the loop's empty `optimizer.state` still leaves no trace. |
| Dropping the line of each forward call in a rerun | A backward formula may look at a batch's layout only if its forward line is a library's. Qwen3-VL was refused. |

The audit does not confirm its batches, or a resume would take 0.4 s for each earlier step. So the check is `Job.confirm_step`, and not a part of `batch`. That also puts it after the lazy rows, whose loading may set a variable.

## Trying to win the time back

A rerun of 8 layers is 1,800 operators and 1,200 functions, and its profile is flat. So no tuning gives the tenfold that a short step needs.

| Way | Outcome |
|---|---|
| Checking a call while the workers run it | Kept. A call changes nothing, so the function that served the last two is started at once, and its result is dropped if the check finds another. JAX's tracing overlaps in the same way. |
| The same for a step | Not built. A step overwrites the state, so a refusal would need an abort and a replay. And a leader that is being stopped commits all finished steps, so one could be committed unchecked. At best it halves the time. |
| Skipping the rerun while no variable has changed | That is the wall. |
| Checking in a forked child, while the loop goes on | A step's variables must go on in the parent, and its metrics would be returned before the verdict. |

### A second try

Under `train`, 8 layers of 16 still take about 100 ms a step, against 0.2.0's 7 ms (114.6, 95.9, 112.1 against 6.4, 7.6, 8.8, in turn on three busy cores). **That was not won back.**

| Part of a rerun, in a profile | Share |
|---|--:|
| The forward pass: 600 functions and 600 operators | 41% |
| The backward pass: 1,100 operators | 40% |
| Binding the state, reading it and putting it back | 8% |
| The optimizer, which is one look-up | 3% |

The same step in eager PyTorch, on one thread, took 19 ms where the rerun took 128. Most of that is Python and autograd, which any check that runs the step pays too. So such a check is likely to stay at over twice 0.2.0's time.

| Way | Outcome |
|---|---|
| Looking up a whole backward pass by its graph, if it has no hook, custom function or checkpoint | Built, as [this patch](pytorch-tape/backward-passes.patch) on 86d05a50. A rerun fell from 117 ms (128 at worst) to 88 (101), in three turns on an idle EPYC. The key has to describe every saved tensor and look for hooks on every node, which costs a third of the pass. A quarter did not seem worth a second list of hiding places, and the patch has no tests. |
| Looking up the forward pass function by function, with no autograd (not built) | At the first difference it would have to start the step again, and a hidden counter would then pass the very step that differs. |
| Sharing the steps out among several forks (not built) | Each would see only some of the calls, so a hidden counter would fire late. |

## Recording less

A start recorded the step three times, in the command and in each loader.

- **The third recording is gone,** unless the second comes upon new variables. It looked for state that no snapshot sees, and the first reruns do that too.
- **An optimizer's update is recorded for two parameters of each kind,** and copied for the others (`updates.py`). It was nearly half of a recording. Nine optimizers gave the same fingerprints with and without.
- An evaluation is no longer recorded again only because it has come upon a library's constants.

From the command to the end of the first step of SmolLM2-135M, on 8 workers and 8 cores of an idle EPYC, a warm start fell from 44.7 s (44.6 to 47.5) to 34.0 s (33.6 to 36.3), with the same digest. Those are three runs each, in turn. **The aim of 15 s is missed.**

A recording that is kept between starts was weighed. A loader must record in any case, since the tape compares with its own process's objects. So it would save only what the command does after that.

## What a step gets

`deliver` makes contiguous clones. Keeping each tensor's strides would make them part of the batch's type, and end a run whose first batch happened to be whole.
The plan was to refuse every attribute and to make tensors of numbers. With the tape, a batch's other parts can simply be given to the rerun. Numbers stayed stand-ins, because `flag + flag` and `2 ** -count` mean something else for tensors, and stored runs would have had other programs.

So some old cases end otherwise. A write to a slice of the data, or to a tensor that a batch holds twice, was refused, and now stays in the clone. `np.float64` arrives as a tensor in `check`'s loop too, and a Python float is rounded there.

## Seeds

| Option | Why not, or why |
|---|---|
| Fold the seed into `init`'s graph | `init` is part of the program. Stored runs would need a leaf to tell them from new ones, and a seed from the clock would make every resume another program. |
| Fold it into the key that `init` gets | Chosen. A resume has its saved key, and nothing is recorded. A replay of a seeded run of 0.2.0 from step 0 differs. |
| Let `torch.cuda.manual_seed` seed the one generator | Two models that `make` draws on the host, around such a call, would be equal. CUDA has a generator of its own once it is set apart. |

PyTorch seeds each process at random, so a seed counts as given if it is below 2^32 or was also queued for CUDA, as `torch.manual_seed` does.

## A reset from the loop

The loop of an open run sees the variables as they were before the first step. So `optimizer.state.clear()` changed nothing that could be compared, and nor did `zero_grad()`, `model.hidden = None` or `counter = 0`.
A dict that notices `clear` would have ended one case of ten. While a run is open, every place that leads to a leaf which the next step reads now holds a stand-in (`stand_ins.py`). Using, removing or replacing one is refused.

## Ways in which the recording agreed with itself

An independent test compared 0.3.0 with eager PyTorch before its release, and found wrong answers that the tape could not see.

| What was wrong | Options | Chosen |
|---|---|---|
| A step set a flag from a batch's text, and only a later batch read it. An unbroken run was refused there, but a resume in between forgot the flag and trained on, 0.03 away from eager. | Refuse every step that leaves a variable unlike the recording's. We built that, since it alone is sound. It refused a step that only notes a text for a log, and, by chance, a job whose prefetching thread counts, since an assignment does not show its thread. Replay all earlier checks at a resume, at 0.4 s a step. Store the steps that set variables, in a new field of each commit. | The step is refused if it reads the changed variable, for this batch or the first. Installed packages' objects are left out, since a progress bar reads what it changes. A read that only a later text reaches, or by `hasattr`, is still missed, and is an open bug. This is the third fix here, and storing those steps is the design that would end it. |
| An evaluation or a call read a scheduled setting, and got the first value for ever. Its rerun saw the same. A variable that the scheduler sets was one step behind. | Give evaluations the schedule's leaves. But a set's batches are hashed once for all steps, and stored runs hold those hashes. | Tripwires stand in the settings, so the job is refused before it trains. The scheduler is moved to the step of each call. |
| `make` and a step drew from one seed, as for a penalty on the distance from the initial weights, and got different numbers: 31.3 where eager has 0. | Give the step PyTorch's bits. We built that for a generator of the user's own, and dropped it: it does nothing for the default generator, and `check` would have to know the draws of `make`. Doing it for every seeded draw would change stored runs. | A draw with the place and the shape of one of `make`'s is refused. A seed that both merely share is not. |
| `batch` read the scheduler, and got the step before, or read the optimizer, and got the first value. | Move the scheduler to each batch. The recheck asks for old batches in turn with new ones, so a scheduler that cannot jump would start again for each. | The same tripwires, also in the scheduler's own attributes. |
| A later shape trained a projector that the first left alone, and the export had no projector. The folder is laid out once, by the first shapes. | Count every parameter of the optimizer as trained. That changes the layout of today's folders, and misses a write outside the optimizer. | Such a shape is refused if the model has a part that saves itself. With Adam it already was, for its new state. |

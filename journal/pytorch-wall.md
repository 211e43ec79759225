# Keeping a PyTorch job's Python honest for the whole run

The sentry and its trials have since given way to [the tape](pytorch-tape.md).

**The problem.** The front end ran the user's Python a few times, and then trusted that sample. Independent tests found 19 jobs that exited with 0 and had trained or reported something else than
eager PyTorch. `meshcut check` passed all ten that it was given.

## One recording, and undoing by snapshot

Steps, evaluations and called functions all go through `Recorder._record`, inside a seal against clocks, entropy and files. All shapes come from one `make`, in the run's order.
An evaluation, a call and a skipped `GradScaler` step are undone from a snapshot of all that they can reach, with the tensors' contents.

An evaluation may change things, since those changes are discarded. If it does, it is recorded twice more, the last time with its counters as unknown numbers. It is refused only if its results would depend on its earlier calls.

| Tried or weighed | Why it lost |
|---|---|
| An audit hook for files | It cannot be removed, and `id()` raises an audit event, so every walk and the compiler would pay for it for good. |
| Refusing each call of `os.urandom` | `np.random.RandomState(0)` takes entropy before it looks at its seed, and so do `copy.deepcopy` of a generator and PyTorch's checkpointing. |
| Refusing a read of the environment | `os.getenv("DEBUG")` is ordinary. The names that were read are watched as variables are. |
| Refusing every object in C | A step that asks for `tokenizer.pad_token_id` uses one. Only those that are known to hide changing state, such as queues, pipes and databases, are refused, and only when they are used. |

## The wall

`batch`, a dataset's rows and the scheduler run among the variables that `make` and the step have left. Each number of the step's holds a tripwire meanwhile. Afterwards all that the step can reach is compared.

A step can reach far more than it reads: a trainer's method reaches the trainer's caches and logs. So a change is put on trial. The step is recorded again with a tripwire in that place, and once more with the real value.
If both graphs are as before, the place is not watched any more. Called functions use the same mechanism, in place of a second walk that followed only the attributes which their code named.

| Tried or weighed | Why it lost |
|---|---|
| Refusing every change that the step can reach | It refuses a trainer whose `batch` fills a cache. |
| A trial with the real value only | `if config.n > 5000` gives the same graph 5,000 times, at a recording for each batch. |
| A trial with the tripwire only | `is` cannot be overridden, so `if config.phase is Phase.C` escapes it. Each value that `is` can tell apart gets a trial of its own. |
| Sending the loader the step's places | Paths would have to mean the same in two processes, and a trial needs a live recording anyway. |
| Leaving tripwires in the unread places during each comparison | That was the first version. A thread that prefetches could meet one at any batch. Those places are now blanked in the snapshot, and in a trial a tripwire passes other threads on to the real object. |
| A stand-in optimizer for the scheduler, as before | What the step counts in the real one never reached it. The scheduler now has the real one. |
| Noting once, after the probe, what the scheduler has to undo | A warm-up ends at the first rate, so that looked unchanged, and a restarted scheduler took 0 for its base rate. An existing test caught it. It is now noted at each power of two. |

## What it costs

The workers' step is unchanged. `python -m benchmarks.pytorch.guards` times a batch loader, for a Llama with AdamW and a schedule. The loader works ahead of the steps, so its time counts only where a step is shorter.

| 8 layers, three runs in turn on a busy machine | Before | After |
|---|---|---|
| A loader is ready after | 0.5, 0.6 and 0.8 s | 8.1, 8.5 and 10.5 s |
| Each batch takes | 0.08, 0.10 and 0.13 ms | 2.0, 3.3 and 2.5 ms |

With packages' registries and PyTorch's settings compared too, a loader was ready after 8.2, 6.5 and 7.8 s, and took 4.7, 3.0 and 2.9 ms a batch. Without the wall, in turn on the same busy machine, it took 0.6 to 0.7 s and 0.09 to 0.13 ms.

The first comparison took 52 ms a batch at 32 layers, mostly in reading tensors' attributes one by one. Getting ready took 9 s at that size before recordings ran under `sys.settrace` to find callbacks.
Switching that off inside each operator showed no gain, on a machine too busy to tell, so it was left out.

`python -m benchmarks.pytorch.sweep` had the same outcomes as before, once [Marian's export](bugs/export_leaves_out_a_model_that_the_step_freezes_in_turn.md) was mended. Only four of its cases were run again after callbacks were added.

## `check`

Eager PyTorch runs in a process of its own, calls `batch` itself, and takes eight steps through all shapes. A job file gets a fresh process. A `Job` object cannot be built again, so it gets a fork, made before anything is recorded.
A fork lacks JAX's threads, so the checking process computes the random draws.
A fork alone was not enough: with PyTorch's build for GPUs, autograd refuses to run in one once it has run in the parent, and a `batch` may use JAX. Such a job runs in the checking process, with its changes kept in an overlay.

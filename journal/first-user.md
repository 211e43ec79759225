# A first user, and a first reader

An independent review, by someone who wrote none of the code, on a heavily loaded machine.

## What was tried

A fresh clone, `pip install .` into a new environment, and only the README and docs. The wheel was complete. The models were
a Flax NNX language model (attention, a causal convolution, batch norm, dropout, token files, evaluation), an Equinox GRU with
no annotations, and the decoder. Both new models passed `check` as soon as their state held only arrays.

These worked as documented: `--devices`, a mesh of one, `--steps 0` and `1`, `--eval-every`, `--init-from` on another mesh,
`--from-step`, TensorBoard, `--trace`, both exports, `status`, a refusal, and a directory in use. A run with a killed worker, a
Ctrl-C and a SIGTERM ended with the digest of an undisturbed one. A refused resume changed no file, and a run directory
that already had someone's own `shards/` and `log/` lost nothing.

## Stumbles

| What happened | Now |
|---|---|
| Ctrl-C while compiling printed a traceback and compiled on. It had landed in JAX's garbage collection callback, where Python drops exceptions | The signal is sent again |
| An Equinox model's activation function in the state gave an error about a lambda in Meshcut's own file | It names the leaf, and says how to take a model apart |
| Under a 1 MB cap the refusal suggested 32 devices, though 5 MB of buffers do not shrink | It says that buffers alone are over the cap |
| `meshcut.check` took no path and no mesh, and `train` no `devices`. `plan(job, devices=8)` ignored `devices` in silence | All three share `api/arguments.py` |
| The docs promised every command in Python, but there was no `export` | `meshcut.export` |
| In a notebook, a check's result printed its whole bundle, and `meshcut.<Tab>` offered no public name | The verdict, and the names |
| `--steps` at or below the last commit ended without a word about why | It says that nothing is left to do |
| There was no `--version`, and `--devices 0` blamed an axis that the user had not named | Both are fixed |
| Nothing said which JSON figures can be null, or that a digest depends on the layouts | docs/commands.md does |

## A second user

Later, another review took a graph network in Flax linen, with a `TrainState`, a helper module and a space in its file's name,
through `plan --devices 512`, `check`, `train`, a killed worker, a resume and `export`, from the README and the tutorial. It used
the working tree, not a fresh install. The disturbed run ended with the digest of an undisturbed one. The commands, flags, JSON
keys, events and exit codes 0 to 3 were as documented, also for states that are empty, scalar, 64-bit or int4. Of 29 further
mistakes and oddities in a job, these read badly:

| What happened | Now |
|---|---|
| JAX's errors blamed a function called `checked` in Meshcut's own file, and its argument `traced[0]` | They name the user's function and argument |
| A NumPy generator in `init` showed three frames of NumPy's Cython, and not the user's line | The user's line |
| An array of strings in a batch failed somewhere inside the step | The leaf is named |
| An `rtol` that is no number gave a traceback, and a cap of -1 was planned for | Both are refused at once |
| A catch-all rule was an error if the batch is empty | It is allowed |

[unseen-programs.md](unseen-programs.md) has what 123 other programs found.

**`--trace` has still not been opened in Perfetto.** Its Python package installs, but downloads the trace processor when it is
first used, and that download is not possible where we work. A script of our own found that the slices of three real traces
(5,717 to 8,467 slices, two with background transfers) nest properly on every track, as the format requires.

`vulture` again found nothing dead. The longest runs of repeated lines that a search found were imports, signatures, message
fields and the examples' tables of sizes, and they were left alone.

## A third user

At b72e954f, an independent review began from a fresh clone and an empty home directory, as a user without root, on Python 3.11.
`make demo`, `pip install .` and every command in the README and the tutorial worked as written. So did those in the pages on commands,
data, `meshcut.jit`, the API, monitoring, the doctor and the examples, and on loopback those for agents, a standby, a trial of etcd, `serve` and
`calibrate`. A run with a killed worker ended with the digest of an undisturbed one, and two agents with that of one. `make demo`, the README and the tutorial
also worked on Python 3.13, where `pip install .` takes JAX 0.12.2. `--target h100` planned, and `tensorboard --inspect` read the curves.
Slurm and the TPU's compiler were not tried, and the ViT ran for 2 steps and not 50. Of about 60 everyday mistakes, none gave a traceback.

| What happened | Now |
|---|---|
| With etcd stopped, `status` said `last commit  none` | [It says `unknown`](bugs/status_says_no_commit_without_its_log.md) |
| An export to a forbidden directory exited with 1 | [With 2](bugs/export_to_a_forbidden_directory.md) |
| The README and the tutorial trained different jobs in `runs/first`, so whoever followed both in one folder was refused | The tutorial has its own directory |
| Nothing said that the examples' commands need Flax, that TensorBoard's viewer is a further package, or that a trial of etcd with one agent needs `--copies 1` | The pages do |
| Ctrl-C in the first 0.1 s, while Python imports the command, prints Python's traceback. From 0.2 s on it exited with 130 and none | [Left](bugs/ctrl_c_during_imports_prints_a_traceback.md): nothing has been started by then |
| A job that imports a missing package is told its name and line, and then to make the code run under `jax.jit` | Left |

## A fourth user

After the manual was rewritten, an independent review followed it from a fresh clone and an empty cache, on two busy cores.
`make demo`, both of the README's jobs, and the examples in the tutorial and in the pages on evaluation, debugging, `meshcut.open` and monitoring worked as written.
Those pages' files were saved with a byte-order mark and CRLF, in a folder with a space and an accent in its name. Apart from the demo, they ran in a developer's environment.

The tiny decoder was trained for 300 steps outside any checkout, with a killed worker, a Ctrl-C and a resume. Its export had the same bytes as that of an undisturbed run.
That held from a wheel on Python 3.11 with JAX 0.10.2, and from a `git+file://` URL on Python 3.13 with JAX 0.12.2. Each of the three builds took about 4 to 6 minutes, on those shared cores.

These also worked: upgrading a run of 66007733 with `--allow-change numerics`, a fork of it, `tokenize` on JSON Lines with a byte-order mark and CRLF, and `doctor` on MinIO.
So did a run in MinIO with a space and an accent in its URL, whose agent's copy of the secret ended in CRLF. Four mistakes each got a message that named the cause and the remedy:
an upgrade without the flag, a fork from a step that was not kept, text given to `TokenFiles`, and a misspelt bucket.
Standbys, spares, `calibrate`, `profile`, Prometheus, Weights & Biases, Grain, a change of batch size and `--allow-change state` were not tried.

| What happened | Now |
|---|---|
| Nothing said that installing takes minutes, or how to reach the command that `make demo` has installed | The tutorial does |
| Three keys of `train --json` were not listed, and `optimality_gap` was listed though `train` does not print it | docs/commands.md is corrected |
| In the debugging page's own job the state is one array, so `train` reports a NaN `in the leaf ""` | The page explains it |
| If such a state gained a NaN in the run and does not in a replay, `replay` takes the empty name for no NaN, and exits with 0. For a dict it says so, and exits with 1 | Fixed |

## Wrong answers found by reading

- **Floats with no infinity.** The identity of `max` was minus infinity cast to the type, which in `float8_e4m3fn` is NaN. A split
  `cummax` returned NaN. The fuzzer had missed it, and the new test fails without the fix.
- **Truncated examples.** `Examples` takes its types from the first example. After a label of `0`, a label of `0.5` became `0`
  in silence. A value that an integer leaf cannot hold is now refused.

## Reshaping

The rule families moved to `rules/families/`, apart from the means that they share. What runs inside a worker moved to
`runtime/worker/`, and batches to `runtime/feeding/`. These were each written two or more times, and are now written once:
parsing a cap, rounding a quotient up, printing an array with its layout, grouping parts into stages, finding the main
function, and refusing a directory in use. The decoder and two running sums kept their plan hashes and their StableHLO.
`vulture` found nothing dead, and there was one unused parameter. The feeder took its first request inside an `assert`, which
`python -O` would have skipped.

The reading covered the compiler, rules, most of the store, the wire, the search, the native engine's build and the
runtime's command and worker. It did not cover the protocol, the rewrites, the jax engine, the kernels or most of the transport.

## Review of changed tests

**The transport's test of withdrawn memory (ef08372): accepted.** With `withdraw` made to do nothing, the old test passed on both
channels. The new one fails on shared memory, and passes on sound code. In the old one the second worker also had something to
send, so it waited for its aborted peer whatever it had been able to read. Sizes, waits and the assertion are unchanged, so the
new test is strictly stronger.

**Narrowed fuzz generators: accepted. In each case the reference is at fault.** Plain JAX on one device gave:

| Case | Reference |
|---|---|
| Ties in a padded `select_and_scatter` (326ca97, noted in aca5811) | Differs from itself between two sets of compiler options in 4 of 30 cases; 0 of 15 without padding |
| Ties in a padded max pool's tangent | Likewise in 9 of 26; 0 of 13 without padding |
| A grouped convolution with negative padding | 14 of 30 elements differ from NumPy. That narrowing was since undone (f3c462b) |
| A scatter with an empty index vector | Adding 0 to 8 gives 8, not 36. Meshcut gives 36, and has a test |

With the same compiler options as the reference, Meshcut agreed with it in all 84 cases with ties. The narrowing was wider than it
had to be, since it dropped ties in unpadded windows too; `tests/rules/test_pool_ties.py` covers those again.

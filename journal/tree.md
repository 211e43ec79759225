# The tree: one place for each thing

## The problem

A review of 66007733 found files with several jobs, three walkers of closures, and a runtime that branched on etcd. The features that
followed added 56% to the code. At 147b22a5 five Python files had over 500 lines, and there were four walkers.

## Lines of code

These leave out blank lines, comments and docstrings. The last column is after the changes in this entry, and includes some unrelated fixes.

| | 66007733 | 147b22a5 | d86a976d |
|---|--:|--:|--:|
| `api` | 1,538 | 2,510 | 2,535 |
| `backends` | 6,250 | 7,497 | 7,496 |
| `calibration` | 118 | 118 | 118 |
| `checkpoint` | 4,617 | 5,749 | 5,768 |
| `cli` | 1,072 | 1,418 | 1,418 |
| `cloud` |  | 476 | 475 |
| `compiler` | 2,538 | 3,164 | 3,169 |
| `deploy` |  | 3,100 | 3,128 |
| `doctor` | 244 | 297 | 297 |
| `frontend` | 1,974 | 7,742 | 7,755 |
| `ir` | 1,161 | 1,190 | 1,196 |
| `job` |  | 1,273 | 1,284 |
| `passes` | 4,334 | 7,062 | 7,062 |
| `planner` | 1,453 | 1,538 | 1,538 |
| `report` | 1,050 | 1,432 | 1,431 |
| `rpc` | 987 | 1,058 | 1,065 |
| `rules` | 3,529 | 4,420 | 4,420 |
| `runtime` | 10,119 | 14,131 | 14,533 |
| `sharding` | 525 | 649 | 649 |
| `spmd` | 1,652 | 1,897 | 1,897 |
| `tokens` |  | 506 | 506 |
| top-level modules, and `jax_compat` | 1,132 | 1,850 | 2,023 |
| **all of `src/meshcut`** | 44,293 | 69,077 | 69,763 |
| the same, counting every line | 66,775 | 102,955 | 103,974 |
| `benchmarks/` | 2,953 | 6,271 | 6,449 |
| `checker/` | 3,281 | 3,929 | 3,929 |
| `examples/` | 1,276 | 1,463 | 1,463 |
| `native/` | 6,518 | 8,042 | 8,042 |
| `tests/` | 32,155 | 43,163 | 43,396 |

**The tidying made the code longer.** Packages list their names again, and a class that is split off needs a constructor. What it bought
is smaller files and rules that a linter enforces.

## Large files

| File | Lines | What became of it |
|---|--:|---|
| `protocol/coordinator/machine.py` | 705 | 506, with `leadership.py` (the shared state), `gathering.py` (when a generation may start) and `assignments.py` (the answers to agents) |
| `protocol/messages.py` | 675 | A package of six, the largest 247 |
| `jax_compat.py` | 579 | A package of seven, the largest 162. It is still the only place that imports JAX's private modules |
| `protocol/events.py` | 562 | A package with a file for each state machine, the largest 284 |
| `protocol/agent/machine.py` | 521 | 477, with `uplink.py` (its leader, lease and heartbeats) |
| `worker/train_loop.py` | 347 | 283, with `state_loader.py` |
| `native/cpu_kernels/attention.cc` | 503 | Left: it is one kernel |

The coordinator's machine stays just over 500 lines, because a further split would let two files change the phase. Mixins would have
divided it more evenly, and hidden which part writes which field. They were not built. Seven files of tests have over 500 lines, and were left.

To check the splits, every effect of both state machines was hashed, with its time, over 25 seeds of each of the simulator's 14 kinds of
schedule. The 441,991 effects were the same before and after (6e512535). The first three comparisons differed, through random identifiers,
the measured time of a self-test, and an address in a `repr`. Those were pinned or masked.

## One walker

`objects.Walk` now owns the traversal: each object once, cycles, keeping objects alive, and the order (21d3598d). Its four users keep their own
rules for which parts to follow, since those contradict each other. A fingerprint must leave out a list that may be a log, and the check for
assignments must not.

| Option | |
|---|---|
| One set of rules for all | It would change the fingerprints that runs have stored. Not built |
| One breadth-first walk, and a fold over its result | An object whose `__reduce__` makes new objects for ever would never end it, where today the limit on recursion does. Not built |
| One walker with two orders | Chosen. Stored fingerprints depend on depth first, and the names of a PyTorch job's leaves on breadth first |

For 1,025 globals of the examples, the tests, Optax, Flax, Equinox and the standard library, old and new gave the same fingerprints and hashes.
A snapshot of 7,406 objects had the same paths. It costs some time. These are milliseconds of processor time for a Llama of 30 layers, on a
busy machine, in three alternating runs:

| | Before | After |
|---|---|---|
| A snapshot, while a PyTorch step is recorded | 62, 64, 64 | 65, 69, 80 |
| The readings of a function that closes over the model, for `run.call` | 15, 16, 21 | 17, 21, 20 |

A fingerprint can now follow about 250 nested dicts, where it could follow 500. The limits for objects, lists and closures are unchanged.

`own_code.py` is the one definition of the user's code. Fingerprints ask it only whether a function is installed, so they also follow Python's own
functions. Narrowing that would change stored identities.

## Layers and types

The runtime now asks its `Storage` or the run's `Identity` where it used to test for etcd. It still carries etcd's settings from the command to
the processes, and hashes the log's name into the program's id. Of Slurm it knows only the two variables by which an audit recognises a requeued job.

Two contracts are new: the runtime imports nothing of etcd's client, and the two state machines import nothing from each other. The second found
`merge_reports`, which moved beside its message. The list of layers must now name every module, and `logs.py` had been missing.

The modules that are exempt from parts of mypy's strict mode fell from 93 to 72, and the exempt checks from six to two. All 72 are where they were
at 66007733. Most would need a cast around each result of JAX's, which checks nothing.

## Repetition and dead code

A search for runs of six equal or equally shaped lines gave 117 pairs at 147b22a5, and gives 124 now, since the new packages' lists of classes
resemble each other. Nearly all are imports, fields, signatures, the openings of tests, and examples that are meant to stand alone. These were real,
or were found by comparing short functions, and are now written once: the flags and the temporary run of `calibrate` and `doctor`, the test for an
IP address, the options for several machines, and the folder of the caches. Two of that folder's three copies would have made a directory called `~`
for a user with no home. Such a user now goes without those caches, as with the third. About a dozen helpers of one or two lines still exist twice.

Vulture found two functions and one attribute that nothing used. No code for old programs was found, and `commits/log/upgrade.py` is the only code for old runs.

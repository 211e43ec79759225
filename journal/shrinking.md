# Why deleting dead code does not shrink the source

## The problem

`src/` had 138,650 lines at 1d9e7f83, and our limit is 128,000. We guessed that a tree which had doubled in a short time would hold thousands of dead or repeated lines. Our searches found a few hundred.
About 58% of the lines are code, 17% blank, 14% docstrings, 9% imports, and 2% `raise` statements.

## What we searched for

| Search | Found |
|---|---|
| Vulture, at 60% | Only registered rules, public names, and methods that a library calls |
| Methods that nothing refers to, by mypy's types and not by name | 48. Nearly all are public, are called by a library or through a protocol, or serve tests. None was worth a change |
| Parameters whose default no caller in `src/` replaces | 25, nearly all public or seams for tests |
| Flags and `MESHCUT_` variables that the manual lacks | None, but those that Meshcut sets for its own processes |
| Runs of six lines of one shape | 87 pairs. Their rows point at fields, signatures and imports |
| Functions that share 45% of their tokens in order, whatever their variables are called | 44 pairs, most of them under eight lines |
| Runs of one to three statements of one shape, of three lines or more | 9 |
| Code for old programs | None. What names earlier releases reads their stored runs, or asks a host that still has one |
| Plumbing that a dependency does | None that we could drop. Bucket paths pin an object's version, the reader of Zarr bounds a worker's memory, and the four loops of retries differ in what counts as progress, and when they give up |

We also read about 14,000 lines, mostly in `deploy`, `cli`, `api`, `job`, `storage`, `system` and `diagnose`. Coverage was not measured, since the whole suite takes 18 core-hours without it.

## What each change gained

| Change | Lines |
|---|--:|
| A package lists its names once, in its imports, and not again in `__all__` | −202 |
| One group of flags for this machine's name, host and ports, in place of four | −38 |
| Seeding the global generators, in `data/seeding.py` alone | −12 |
| One helper that sets a context variable, and one that waits for a descriptor | −16 |
| One walker fewer for batches: `map_nests` now keeps a dict's order | −6 |
| [One record for the launchers](launchers.md#one-record-and-one-program-for-each-node), and one reader of etcd's flags | +20 |
| A job's hooks in `job/frontend.py`, and the log's reader in two files | about +45 |

Three walkers of batches remain besides `map_nests`. `corpus._leaves` and `named_leaves` define hashes and names that stored runs hold. The PyTorch front end's `map_leaves` also names leaves, and copies private attributes.

"Audit" now means only the repeated steps of `--audit`. The pass over earlier batches is the *recheck*, and its stored fields keep their names.
A *hand-over* is what a leaving machine does, with the lead or with its copies. Giving ranks to a spare is a *reassignment*.

## What would shrink it

Each of these removes a documented behaviour, or the tests of one. The sizes are estimates from the lengths of the files, and none was tried.

| Candidate | Lines | What is lost, or what must be built first |
|---|--:|---|
| `meshcut etcd`, with the parts of SSH that place and revive its members | 2,400 | A run on local disks would need a bucket, a shared directory or the lab's own etcd for its log |
| Proving that an exported folder opens as the trained model (`frontend/torch/exports`, but for describing it) | 1,300 | A guard against a wrong answer. Opening the real export once and comparing its outputs might replace it |
| Guessing whether the caller has changed what a job file would see (`job/assignments`, `api/library_settings`, `job_outline`, `outlines`, the forked child) | 700 | A guard against a wrong answer. The contract would be that a file gets only its `settings` |
| Sources that a function calls, and `Schedule`, beside `Feed` (`data/calls`, `placing`, `schedules`, and the calls in cursors) | 450 | Programs of 0.2.0 would need an edit |
| `meshcut.jit` on workers of its own (`api/jitting/on_workers`), if `check` also ran as a scratch run (`local_pool`, `services/in_process`, `protocol/alone`) | 600 | Many tests use that pool, and keep its workers to save time |
| Resuming formats 1 to 3 where their data stood (`data/converting`, `old_places`, `weights/old_adapters`) | 300 | A command that converts a run once would only move the lines |
| Streaming Orbax's chunks (`weights/zarr_*`) | 290 | The command would convert to safetensors first, which takes a copy on disk |
| `evaluate` and `eval_batch` as a shorthand for `evaluations` | 80 | Stored runs hash those batches apart |

Together they come to about 6,100 lines. So even all of them would not meet the limit. We did not read the compiler, the PyTorch front end or the protocol, which hold most of the lines.

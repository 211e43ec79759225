# A job runs in a copy, and a job object on its caller's thread

## The problem

0.2.0 kept edits from a run by watching. It froze the modules that a job imported, served their text to import hooks and child processes, sorted the files that a job read into settings, caches, indexes and data, and compared a caller's globals with a fresh import's.
That code was 3% of the source and had 30 bugs in each 1,000 lines, against 2 to 4 in the compiler and the protocol. Seven wrong answers and six needless failures were still open. Each fix had added a case.

## Where the copy is seen

| Design | Verdict |
|---|---|
| Mount the copy over the project, in a private namespace | Every path would stay the same. But pods and many clusters allow no user namespaces, and an overlay cannot both freeze a folder's names and pass new files down. Not built. |
| Copy, but keep the working directory | `open("config.yaml")` and `sh prep.sh` would read the edit. Not built. |
| Copy one folder, read-only, with `--project` and `--include` | This was the prototype, of 22 lines. It breaks `Path(__file__).parents[1] / "demo.txt"`, which is our own README, and every job that writes a log. Root ignores the modes, so its writes would vanish with the copy. |
| **Mirror the whole file system: copies in the project, and links everywhere else** | `..` works, a message is mended by cutting off a prefix, and Python's own search path says what the project is. |

A project that is too large is not refused, since a job in a home folder is common. The walk goes outwards, and links what it has not reached.

A copy takes the first free place of its project, and not a name from its hash. Hugging Face's `datasets` keys its cache by absolute paths, and would tokenize again after each edit.

The first version showed its links. A review found that `os.walk` and `Path.rglob` then skip `data/train/` in silence if `data/` holds a script, and that an unsorted listing has another order on each machine's disk. So Python's listings hide the links and keep the order.

## What it costs

These are seconds of processor time on a busy machine, each the median of three.

| The working directory | Names | MB | To pack | To unpack | To clear |
|---|--:|--:|--:|--:|--:|
| One job | 5 | 0.002 | 0.001 | 0.009 | 0.016 |
| This repository | 1,773 | 7.4 | 0.10 | 0.10 | 0.09 |
| `/usr/share`, which fills the copy | 6,412 | 16 | 0.52 | 0.24 | 0.34 |

We expected to add 350 lines for the 2,460 that went, and added about 2,300, and kept 250 of those. The copy itself is small. The rest keeps what 0.2.0 allowed or refused: writes beside the job, listings, absolute paths, other import paths, and a Secret of 1 MB.

## Writes

Copying files back at the end loses the appends of all machines but one, and fills `/tmp` with a job's caches. So Python's writes are made on the originals. Other programs' are copied back, which is all that can be done for them.
A restarted job must see its own files and not the user's new ones, and only a record can tell those apart. Without one, `open(log, "a" if exists(log) else "w")` empties the log at each requeue.

A tester then found what follows from reading a copy and writing the originals:

- A queued job did not see another run's `results.csv`, and replaced it. The other text is now kept beside it. Refusing would end every sweep whose runs write one `last.json`.
- `rm -rf tokens` removed only the copy's, and the old shards came back with the folder. That is refused. Passing deletions on would let a cleaner of `/tmp` delete the user's source.
- `git status` took each link for a change, so `git` now runs in the original folder.
- A log that a program wrote every second was never quiet enough to be passed on. It is now passed on regardless.
- `Path.is_symlink` and `resolve` gave the links away, so a careful job skipped its large shards. They are now hidden from `lstat` too. The price is that a resolved path of data lies in the copy, so a job that stores one fails later, with a message.
- `$TMPDIR` gave each Slurm job another path, which jobs store in their caches. The default is now `/tmp`.

## What is still compared

The prototype gave up on files that are named by an absolute path, which 0.2.0 refused. `--set config=$PWD/a.yaml` is how batch scripts are written, so that would have been a new wrong answer. `project/outside.py` compares them, with no guess at their kind.
It refuses a small index that grows, which 0.2.0 allowed, until `.meshcutignore` declares it.

- Leading such reads into the copy would be kinder. But a file that a subprocess has just rewritten at that path would then be read stale, in silence.
- Comparing the trial's program with the run's needs no list of files. But NumPy rounds constants differently on a login node, and a late batch does not show in it.

The run's key has the hash of the job's modules, as before, and not of the whole copy. Otherwise a log in the working directory would set two standbys apart.

## Which process

`train` with a path compares outcomes: a fork of the caller, with its modules as they are, against a fresh process. It samples late batches, at numbers that double. A library's setting that shows only between two samples is missed. The call is then exactly the command, which is what the manual says it is.

We first deleted the comparison of the caller's globals, as covered by that. A reviewer at once trained `cfg.X = 100`, which only batch 7 used, on the file's value, where 0.2.0 had refused. No sample can show that a value is unused, so `job/assignments.py` is back.

`open` imports a file once. Three of its four rows in the list of bugs came from running the file again.

Observers and `batch` took turns across threads by reading `/proc/self/task/*/wchan`, to guess whether an observer was waiting for the loop. On one thread there is nothing to guess. The price is that an observer cannot wait for the loop at all, and that `open` makes no batch ahead.

`run.call` hashed whatever a function could reach, to guess whether to trace it again. It now traces at each call and compares the graphs. For the GRPO example that takes 100 ms of processor time, where the hash took 0.5 ms and a whole round 26 ms. A function under `jax.jit` has declared JAX's own contract, and costs nothing.

## Older cases

Every case of the deleted tests is in `tests/project/` or `tests/api/`. These end otherwise now:

| Case | 0.2.0 | Now |
|---|---|---|
| A configuration, a file that is run by its path, or a module with a computed name is edited | Refused | The submitted text is trained. |
| A file is created while the job is queued | Sometimes refused | The job does not see it. |
| An index among data grows | Accepted | It is frozen, or refused, unless declared. |
| A module is edited between two calls of `open` | Imported again | Refused until it is reloaded. |
| `pod_trains_the_images_job_instead_of_the_volumes` starts a pod from a dry run | Right | Right, once `meshcut init` has made the run. |
| `k26_standby_that_is_starting_misses_the_stop` polls a marker by a relative path | It sees the marker | It never does, and fails. With an absolute path it passes. |
| `module_imported_late_is_not_frozen` waits for a marker beside the job | It sees the marker | It waits out its own limit, and gives the right sum. |

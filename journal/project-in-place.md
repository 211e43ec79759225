# A job runs in place, and its reads are held to a copy

This replaces the mirror of [the earlier entry](project-copy.md). The mirror's last form is `src/meshcut/project/` at commit bc2e1e72.

## The problem

The mirror ran a job in a tree of copies and links under `/tmp`. To hide that, it replaced 12 functions of `os`, `shutil` and `pathlib`, wrapped `git`, copied files back every 20 s, and cut its prefix out of messages and model cards.
Half an hour of testing broke it in eight ways. Two wrong answers could not be mended within it. `find -type f` and `tar` skipped linked data, in a job that nobody had edited. And an absolute path led past the copy.

The mirror changed what every job sees, in order to help the few whose files are edited. The new design does nothing to a job whose files are as they were.

## The options

| Design | Verdict |
|---|---|
| The mirror | Any reader of a relative path gets the copy, even compiled code in a late batch. But other programs see links, and their writes and deletions go astray. |
| A mount over the project | It needs user namespaces, which pods and many clusters forbid. An editor's rename detaches a mount on a single file. Not built. |
| Copy only modules, and compare outcomes | A late batch has no earlier outcome to compare with, so `sh tool.sh` and a late `open` would train an edit. Not built alone. It is rule 4. |
| Copy only modules, and refuse every other changed file | This is the simplest, and gives the job no fiction at all. But editing `config.yaml` for the next run would end this one at its next fault. Not built alone. It is rule 3. |
| Give Python the copy's text of every small file | A folder of small shards that is made anew would give old shards beside new ones. So only what the first build has read is given, and not from a folder that it has listed. |
| Watch every file with inotify, all the time | The kernel does not say who has opened a file, so `cat config.yaml` would end a run. fanotify names only the listener's own process, and containers commonly forbid it. It is used for the short watch alone. |
| Compare the files that a program's command line names | `sh tool.sh` runs `inner.sh`. It is a guess. |
| **In place. `open` and imports get the copy's text, and every other reader of a changed file is refused** | `open` and `stat` are still replaced, but only to be kind. A read that they miss is announced by Python, or seen by the kernel, and is refused. |

## Who has changed a file?

A changed stamp may be the user's edit, for which the copy's text is right, or the work of the job's own program, for which the disk's is. `os.system("decode > tmp")` followed by `open("tmp")` must never get the copy's.
A process cannot tell, so it refuses a file that has changed during its own life. A new process can: an edit is now older than that process, while the job's program writes the file again. So a batch loader simply starts again.

## What we got wrong

- A Python that the job had started refused an edited script and exited with 2. The job ignored the exit code, and trained on. A refusal now reaches the process that runs the job.
- Giving an old module to Python's loader would store its bytecode under the edited file's time, and so spoil the user's next run. Copied modules now have no bytecode. Other caches go by a file's time too, such as those of `datasets` and Numba, so `stat` tells the time of the text that `open` gives.
- `tempfile.TemporaryFile(dir=".")` opens the folder for writing, which would have made the whole project the job's own.
- The first watch took any process's read for the job's. Under the full test suite, reading the suite's own logs ended six fault scenarios in five minutes, and `tail -f train.log` would have done the same to a user.
  Compiled code is now watched with fanotify, which names this process's own reads, and a file that is open only for writing counts as a log. Taking any file that has only grown for a log lost, since `echo lr=5 >> config` is an edit.
  So did asking for a lease on the file, which NFS refuses for every file. A program's read still cannot be told from a stranger's.
- We hoped to lose most of the package. Packing, the list of modules and the hand-over to launchers are needed by any design, and the refusals took back half of what the mirror's removal saved.

## What is given up

| Case | The mirror | Now |
|---|---|---|
| A shell script, `python -S`, `-E` or `-I`, or compiled code in `build`, reads an edited file | The copy's text | Refused |
| Only a late batch reads an edited file through Python | The copy's text, or the edit if the path is absolute | Refused |
| A new file changes the program | Not seen | Refused, on a like processor |
| A new file changes only batches | Not seen | It is data, as in 0.2.0 |
| Compiled code first reads an edited file in a late batch | The copy's text, or the edit if the path is absolute | Refused, where there is fanotify |
| A running program reads an edited file | The same | The edit, as in 0.2.0 |

The last two rows are a real loss, and the manual states them. A job that waits for new files and one that must not see them do the same thing, so no rule suits both. The last row needs a mount, or a filter on system calls, and is listed as an open bug.

## Compiled code in a late batch

At first only the files that had changed were watched, and only during the build, so a late `fopen` trained an edit.

| Option | Outcome |
|---|---|
| Look at every file's stamp before and after each batch | Two system calls a file and a batch. That is an estimated 2 ms for 500 files, where a step can take 1 ms. Not built. |
| Keep a mark on each copied file | An editor saves by renaming, and the mark stays on the old file. Not built. |
| **Keep a mark on each folder, and have the kernel name the file** | One read of an empty queue at each end of a call. A folder that is replaced is marked again before the next call. |

The kernel merges a process's events for one file, so their order is lost. A file that Python has opened during the call, while it was as copied, is therefore left out. Otherwise an edit during a long build would be refused, although it came after the only read.

**That still missed a file which stays open,** as `np.load(mmap_mode="r")`, Parquet and SQLite keep theirs. Seven of seven such readers trained on a rewrite, since nothing was opened.
A call that has opened or closed a copied file now lists the process's descriptors and mappings, and each call looks at the stamps of those files alone. Events for changes would be cheaper, but NFS sends none for another machine's.

## A variable that only later shapes read

This was listed as a wrong answer: a JAX step that reads a variable only for some shapes gets the value that it has when each is traced. No fix was made. `jax.jit` on one device gives the same numbers, and that is the reference, so a test now compares the two. They differ in when they trace: if a run's very first step has a new shape, Meshcut traces that shape once more for later steps, as `jax.jit` does only for weak types.
Tracing all earlier shapes again for each new one would refuse more of these, at a cost that grows with the square of their number, and would still miss the first shape that reads the variable.

## A seed at the top of a file

`open` imports a file once, so its second `build` drew from wherever the first had left the generators. Running the file again breaks jobs that register a type, and drops the caller's assignments.
Always restoring the state after the import is wrong if the top only draws: a sweep that seeds before each `open` would get identical runs. Two fresh processes import the file after different seeds, and the generators on which they agree are restored. That costs two imports, once, and only if a generator has moved.

## A library's setting in one late batch

This cannot be decided ahead. Whether `batch(n)` depends on a setting for some `n` is a property of arbitrary Python, and the only test is to make every batch in both processes. Comparing the libraries' states fails too, since those differ between any two processes.
A denser sample only moves the line. So it is no longer listed as a bug, and is part of the contract: a path means exactly the command, and the comparison is a help. Nothing in the code has changed for it.
`job/assignments.py` and `api/library_settings.py` stay, since deleting either would turn refusals into wrong answers.

## Why a running program's reads stay open

One rule was sought for the three cases in docs/limits.md. None of these was built.

| Rule | Why not |
|---|---|
| Once a file differs, trust a batch only if a fresh process that sees the copy gives the same hash | Compiled code and other programs see the copy only in a mount namespace, which is another way of launching, and which containers commonly forbid. Without one, the fresh process reads the same edit. |
| Watch changed files for any reader while the job has programs alive, and refuse | Every job with `DataLoader` workers has such programs. Starting the next experiment reads the edited file, and would end this run. |
| The same, but start a new loader first, and refuse only if the read comes again | An edit may be read before it is noticed, so each edit of any file would restart every loader. A log that another machine writes, or a file that is replaced each minute, would end the run. |
| Hold a lease on each changed file, since the kernel then names who waits for it | It needs the file's owner and a local disk, and a paused loader would block the user's editor. |

A JAX step that reads a variable only for later shapes has no small rule either. The value is read when the shape is first traced, and nothing can trace a shape that has not come yet.

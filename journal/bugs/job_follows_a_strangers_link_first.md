# A job that followed a stranger's link first read their file

**How it showed.** In [an independent review](check_of_reads_misjudges_libraries_and_locks.md). Another user makes `/scratch/corpus` a link to their home.

- `open("/scratch/corpus/data")` was refused, but not after `Path.resolve`, `os.chdir` or `os.open` of the folder. With the resolved folder on `sys.path`, their code ran.
- Their file in a public directory was not checked if `LazyLoader` or a loader's `get_data` or `get_code` read it, or if it was named as `/proc/self/fd/N/name`.

**Cause.** Only the path that was opened was judged, and a file in their home passes for a colleague's. A loader's reads were left to the check of imports, which sees only what a finder finds. All of `/proc/self/fd` counted as the kernel's.

**Fix.** While a job's code runs, `os.path.realpath`, `os.chdir` and `os.open` note where an exposed name has led. Another user's file or module there is then judged by that name. The name is judged after the call, so a link that is taken away again still counts.
Following a link refuses nothing by itself. Links of the user's and of root's pass, and so does one through which the user's own `PYTHONPATH` leads.
Every read by a loader is checked, unless it is part of an `import`, or a finder would give that very file. The search for a file's library no longer runs lazy modules. A name under a descriptor is followed like any other.

**Test.** In `tests/test_permissions.py`: `test_a_strangers_link_is_refused_although_…`, `test_a_strangers_link_is_remembered_…`, `test_no_module_is_imported_from_where_…` and `test_a_strangers_file_is_refused_however_…`. Four tests between them hold what honest jobs do.

**Cost.** A colleague's link in a public directory needs `MESHCUT_TRUSTED_USERS` even if the job resolves it, and so does a colleague's file that is reached through a directory of mode 777.
A process cannot tell a resolved path from the same one written out, so it refuses both until it ends. A job that resolves every name in `/tmp` can therefore be kept from a colleague's data by a stranger's link to it.
Under the guard, `realpath` takes about 45 µs instead of 29 if it passes a link. It takes several hundred if the file is itself a link, or if its folder is open to strangers. Each exposed name stays in memory, be it only one that is missing.
A step whose callback holds `realpath` by name may need `--allow-change program` once.

**Review.** An independent review found no honest read that the first fix refused by mistake, as a user other than root, behind root's link, in a cache of links, or in a colleague's library or environment. It mended these, each with a test that failed first.

- `realpath` could not be pickled, as by `Pool.map`, if it was imported outside the guard and used inside, or the reverse. One that was imported earlier also escaped, as did such a `chdir`. The function now stays, and only its code is exchanged. `chdir` is also seen by its audit event.
- Resolving 100,000 files behind root's link took 27 s instead of 3. It takes 4.5 s now that each folder is judged once.
- If the public directory was not root's, any folder on `sys.path` in it vouched for all its links.
- A link to `/proc/PID/cmdline` of the stranger's own process passed for a file of the kernel's.
- The commands hid the warning that a module is not imported, since their display of progress took it for a stage.

**What failed.** These are open, with expected failures in the same file.

- A link to a file of the user's own, and a read beside or above where a link led, as in `resolve().parent / "data"`. Refusing the first was tried, and a stranger's link to `/` then ended a job that only resolved it and read its own file.
  The second would let any link condemn its whole neighbourhood. Refusing `realpath` itself was tried too, and ends a job that only lists the links or writes through one.
- A link that the job follows with `readlink`. Its text says only where the first step leads, and the job joins the rest itself. No wrapper was built for it.
- A link that is swapped just as the job calls a `chdir` that was imported before the job. Its audit event comes before the call.
- A relative name with an `opener` is still judged in the current directory. A prototype wrapped `open` to see the opener. An `open` that is kept as a class's attribute then became a method, one that was bound earlier could not be pickled on Python 3.11, and warnings named the wrapper's line.
  The first could be mended, but `io.FileIO` takes an opener too, and its event is the same with and without one. Wrapping every `open` of every job is too much risk for a refusal that another directory avoids.

**A second independent review,** of 58fc6841, found no regression. On Python 3.11 and 3.13, `realpath` and `Path.resolve` gave the same results and errors for 1,508 paths with and without the guard, while threads entered and left it. So they did under coverage.py on 3.11.
Jobs whose step, batch, derivative or own primitive calls `realpath` resumed in the same process, and from runs of b72e954f and 8c232e7d. Under the guard, `inspect.getsource(os.path.realpath)` returns the stand-in's text, where it otherwise raises `OSError`.

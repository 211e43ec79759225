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
A `realpath` that was imported by name before the job was loaded cannot be pickled while the job's code runs. Under the guard, `realpath` takes 17 µs instead of 14, or 147 instead of 26 if it passes a link.

**What failed.** These are open, with expected failures in the same file.

- A link to a file of the user's own, and a read beside or above where a link led, as in `resolve().parent / "data"`. Refusing the first was tried, and a stranger's link to `/` then ended a job that only resolved it and read its own file.
  The second would let any link condemn its whole neighbourhood. Refusing `realpath` itself was tried too, and ends a job that only lists the links or writes through one.
- A link that the job follows with `readlink`. Its text says only where the first step leads, and the job joins the rest itself. No wrapper was built for it.
- A relative name with an `opener` is still judged in the current directory. A prototype wrapped `open` to see the opener. An `open` that is kept as a class's attribute then became a method, one that was bound earlier could not be pickled on Python 3.11, and warnings named the wrapper's line.
  The first could be mended, but `io.FileIO` takes an opener too, and its event is the same with and without one. Wrapping every `open` of every job is too much risk for a refusal that another directory avoids.

# Two checks slowed the start of honest jobs

**How it showed.** In an independent review, against b72e954f. The times are CPU seconds on a busy machine, and only show the size.

- A colleague's package in a public directory took about 40 ms for each read of its own files, and not 1 ms. So listing the entry points of their 100 packages took 4 s.
- With a copy of SciPy as a library of one's own, which is 10 MB of imported source, a first start took about 12 s more, and a resume 3 s more.

**Cause.** The [check of reads](check_of_reads_misjudges_libraries_and_locks.md) resolved the path of every loaded module for each such file.
The [hash of the syntax](edits_that_the_syntax_hash_missed.md) parsed a file up to four times, and Python's cycle collector took over half of each.

**Fix.** The paths are first tried as they are. More places can only admit more files, so no verdict changes.
A file's imports are parsed once in a process, and the collector is paused for that and for the hash. No hash changes.

**Test.** `test_a_colleagues_package_reads_its_own_file_without_…` in `tests/test_permissions.py`, and `test_a_start_parses_a_file_only_twice_…` in `tests/runtime/test_batch_code.py`.

**Cost.** The command keeps the text of up to 4,096 files. Such a read still takes about 4 ms, and the full time if the package resolves a link in its own path first.
Parsing that copy of SciPy still adds about 4 s to a first start, to one after an edit and to each of a `meshcut.Job`, and 1.5 s to any other. No deadline runs meanwhile, and no worker does it.

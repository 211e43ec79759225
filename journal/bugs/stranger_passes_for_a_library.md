# A stranger's file passed for a library's, or for one that had been checked

**How it showed.** In an independent review, as another user who had made a name in a public directory. None of these needed a race.

- A module that the job loads by its path, with `spec_from_file_location`, ran their code. So did their `__pycache__` beside the job's own.
- `PACKAGE/../data`, a link out of the job's own package, and `helper.py.cache` beside `helper.py` all passed for part of a library, as did any folder called `site-packages` or `*.dist-info`.
- A folder of the user's that was deleted during a run, and made again by the stranger, kept its verdict.
- A name under a `dir_fd` or `/proc/self/cwd`, and their own file opened with `w+` or, while empty, with `a+`, were not checked.
- The other way round, `shutil.rmtree` of one's own folder was refused for a stranger's name in the current directory. So was a temporary file of mode `r+` or `a+` under a link to a public directory.

**Cause.** All of importlib's reads were left to the check of imports, which sees only what a finder finds. A library's files were known by the start of their path, and a folder by its name. The audit event of `os.open` has no `dir_fd`.

**Fix.** A load by path is checked like a read, and a stranger's bytecode is passed over. A library's place is an imported package, a `site-packages` on `sys.path`, or metadata in a folder that the user put there, and a path must stay inside it.
A verdict is kept for the folder's inode, owner and mode. While a job's code runs, `os.open` is wrapped so that the hook sees `dir_fd`. A name that is missing then fails at once, which ends the race for a plain `os.open`.
A stranger's empty file passes only if it is named like a lock.

**Test.** Ten in `tests/test_permissions.py`, from `test_a_strangers_file_that_appears_just_before_os_open_is_not_opened` on. That one now accepts `FileNotFoundError`, since the file is never opened.
`test_honest_reads_pass_the_guard` now has its `site-packages` among the user's folders. [A second review](check_of_reads_misjudges_libraries_and_locks.md) attacked this fix.

**Cost.** One more `stat` for each file that a job opens; not measured. A lock that is shared between users in a public directory needs `lock`, `lck`, `mutex` or `.pid` in its name, or `MESHCUT_TRUSTED_USERS`.

**What failed.** These were thought through and not built.

- A call that may create the file can still lose a race. Checking the descriptor afterwards would take wrapping `open`, `io.open` and `io.FileIO` as well, and would still miss a link that the stranger has taken away again.
  Creating the file in the hook would override the mode that an `opener` gives it. The same holds for a folder that is swapped for a file under `os.open`. Linux's `fs.protected_regular` and `fs.protected_symlinks` close the first race for names directly in a public directory.
- The event of `open` comes before its `opener` is called, and does not mention it. So a relative name is still judged in the current directory there. [Wrapping `open` was tried later](job_follows_a_strangers_link_first.md).

Both have an expected failure in tests/test_permissions.py. So do a folder that the job lists and a file that it only writes (`test_a_job_neither_lists_…`), which were never checked. No fix was tried for those.

# A compiled library or another program reads a stranger's file (partly open)

**Found by.** A reading of the known limits.

**How it showed.** `safetensors` loaded a file that another user had put in a public directory.

**Cause.** Only Python's `open` was checked.

**Fix.** A file is also checked if a setting names it, if it is an argument of a program that the job starts, or if SQLite opens it.

**Still open.** A path that is written in the job, and goes straight to compiled code. These ways were weighed and not built. A profiler is not shown a C function's arguments. Landlock's rules go by folder, and not by owner, so they would also close the job's own temporary files.
`fanotify` needs root. A seccomp supervisor or a preloaded library could see it, but would stand in every `open` of every job.

**Test.** The last two in `tests/test_guarded_reads.py`. The second is expected to fail.

**Cost.** One `stat` for each setting and argument. Such a file of a colleague's now needs `MESHCUT_TRUSTED_USERS`, as it does when Python reads it.

# A stranger got past the check of a job's own reads

**How it showed.** In an independent review, as another user who had made the name that a job reads in a public directory.

- `init` read their file, and `train` committed their weights with exit code 0. `step`, and the batches of `plan`, `check` and a resume, were not checked either.
- A link to their terminal fed the job a pickle. A name that they kept swapping with a folder, or kept renaming, was read in 36% and 14% of tries.
- A refusal between two batches, in a thread that caught it, was never raised.
- The other way round, reading `/proc/pressure/memory` ended an honest job, since every user may write to it.

**Cause.** Only the job's building and the loader were guarded. The check looked at a name three times, and passed whatever was then missing or not a regular file.

**Fix.** Tracing and every other call of `batch` are guarded. The check looks once, and refuses a stranger's name whatever it leads to. A pending refusal fails the next batch. The kernel's files pass.
The two races were then won in none of 11,974 tries.

**Test.** Six in `tests/test_permissions.py`, from `test_a_job_reads_no_strangers_file_while_it_is_traced_or_checked` on.

**Cost.** A colleague's weights directly under a public directory need `MESHCUT_TRUSTED_USERS` if `init` reads them. Time was not measured.

**What failed.** An audit hook runs before the call, and is not told a `dir_fd`. That left races and a false refusal, most of which [a later fix](stranger_passes_for_a_library.md) cured.

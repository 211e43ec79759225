# A stranger could choose the weights, the tokens or the plan

**How it showed.** An independent review found that paths which are only read went unchecked. With `--init-from /tmp/w.safetensors`, whoever made that name chose the run's weights.

**Cause.** The check of ownership covered only what is written or run.

**Fix.** It now also covers `--init-from`, on every machine, `TokenFiles`, `--plan`, a target, and the run that `status`, `export` or `serve` reads.

**Test.** `test_nothing_is_read_from_where_a_stranger_could_have_put_it`.

**Cost.** A colleague's weights, data or run directly under a public directory need `MESHCUT_TRUSTED_USERS`, and those in a directory of mode 777 are refused. The refusals say so.

**Second fix.** The job's own reads get the same check, through Python's audit events (`frontend/guarded_reads.py`), while it is built and in every batch. A refusal that the job catches is raised again, so
that it cannot go on without its data. Devices, empty lock files and the files of installed or imported packages pass. The tests are `test_a_job_reads_no_file_that_a_stranger_could_have_put_there`,
`test_a_later_batch_reads_no_strangers_file_either` and `test_honest_reads_pass_the_guard`.

**Second cost.** Two `lstat` calls for each file that a job opens, and a walk along the path for each new folder; not measured. A colleague's dataset or cache directly under a public directory, or one of mode 777,
now needs `MESHCUT_TRUSTED_USERS` for a job's own code too.

**What failed.** A file that a library in C opens is checked only if it is still open when the job has been built. One that it has closed again raised no event, and that case of the test is expected to fail.
Watching those would take replacing `open` in every library, which misses direct system calls too. A user's own `jax.distributed.initialize` has [an entry of its own](own_jax_distributed_takes_no_secret.md).

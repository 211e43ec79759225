# A second Slurm job with the same `--etcd-name` ended the first

**How it showed.** In an independent review, under a real Slurm. A command was submitted again with another `--run-dir` and the same `--etcd-name`, as in a sweep.
The second job took over the run, found no shards in its directory, and both ended as `FAILED`. No commit was lost.

**Cause.** `submit` knew a run's jobs only by their directory.

**Fix.** An allocation's record names its directory. `submit` refuses if the job of the log's latest record is still queued with another one.

**Test.** The scenario `a_second_job_in_another_directory_names_the_same_log` in `tests/runtime/test_slurm_faults.py`.

**Cost.** The record has one more field, which older versions ignore. With etcd, `submit` reads one record.
A job that had never started had no record, until [a later fix](two_submissions_share_one_run.md) noted it as soon as it is queued.

# A second Slurm job with the same `--etcd-name` ended the first

**How it showed.** In an independent review, under a real Slurm. A command was submitted again with another `--run-dir` and the same `--etcd-name`, as in a sweep.
The second job took over the run, found no shards in its directory, and both ended as `FAILED`. No commit was lost.

**Cause.** `submit` knew a run's jobs only by their directory.

**Fix.** An allocation's record names its directory. `submit` refuses if the job of the log's latest record is still queued with another one.

**Test.** The scenario `a_second_job_in_another_directory_names_the_same_log` in `tests/runtime/test_slurm_faults.py`.

**Cost.** The record has one more field, which older versions ignore. With etcd, `submit` reads one record.
A job that has never started has no record, so a second one is accepted until then. The one that starts later then takes over, as with two calls of `sbatch`.
That is a known issue, with the expected failure `test_a_second_job_for_the_same_log_is_refused_before_the_first_has_started`. Under a real Slurm both jobs failed and no commit was lost,
even with `--keep 1`: the first, submitted again, resumed from its last commit and ended with the undisturbed digest. No fix was tried. `submit` would have to write a record that running allocations ignore, or older ones would leave on seeing it.

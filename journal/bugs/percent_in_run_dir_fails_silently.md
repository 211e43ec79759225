# A `%` in the run's path failed the job with no output

**How it showed.** Slurm could not open the output. Script: `percent_in_run_dir_fails_silently`.

**Cause.** `--output` is a pattern. With `--etcd`, a `%` in the current directory did the same.

**Fix.** The whole path is written out with `%` doubled. A backslash, which cannot be escaped, is refused.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_path_has_one_of_slurms_patterns`.

**Cost.** None.

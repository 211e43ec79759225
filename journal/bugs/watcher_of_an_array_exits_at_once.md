# The watcher of an array exited once a task ran

**Found by.** An independent test of the operator's tools.

**How it showed.** With `--array=1-2%1` there was no watcher after 10 s.

**Cause.** Slurm answers with a line for each task, which read as a job with another script.

**Fix.** It watches the first task and each that has started.

**Test.** `test_the_watcher_of_an_array_stays_until_its_last_task_has_ended` in `tests/runtime/test_slurm_faults.py`.

**Cost.** One more `squeue` every 10 s for an array.

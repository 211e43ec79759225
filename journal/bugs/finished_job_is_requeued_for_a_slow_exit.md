# A finished job went back to the queue if its coordinators were slow to exit

**How it showed.** In an independent review, a job that took 20 s in `atexit` was requeued at its last step: "cpu2 ended with 0".

**Cause.** Agents that had been told that the run was over counted as lost nodes. With more of them than spares, the coordinators had 15 s.

**Fix.** A command that exits with 0 and was not stopped is no loss.

**Test.** `the_coordinators_exit_long_after_the_agents` in `tests/runtime/test_slurm_faults.py`.

**Cost.** If both coordinators hang as they exit, the job keeps its nodes [for up to half an hour](finished_job_hangs_until_its_time_limit.md).

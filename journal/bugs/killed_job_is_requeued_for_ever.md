# A job that was always killed was requeued for ever

**How it showed.** It had 11 requeues and no step. Script: `killed_job_is_requeued_for_ever`.

**Cause.** Nothing counted allocations.

**Fix.** Each allocation's record has the latest commit, and the job ends after five in a row that have committed nothing.
The same scenario showed that a job which printed a result's JSON and exited with 0 was COMPLETED, so the script now reads
the log first.

**Test.** `tests/runtime/test_slurm_faults.py`: `no_allocation_gets_anywhere`.

**Cost.** The sixth allocation waits in the queue only to report that.

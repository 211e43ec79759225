# A job whose first node was lost while it waited for the commit log never went back to the queue

**How it showed.** An independent review found that nothing ran on the other nodes during that wait, which has no limit.

**Cause.** With `--no-kill` Slurm leaves such a job running, and only the job steps requeue it.

**Fix.** The steps start as soon as the log fails to answer, and wait for their orders.

**Test.** `the_first_node_is_lost_before_any_command_has_started` in `tests/runtime/test_slurm_faults.py`.

**Cost.** None. The first seconds of an allocation, and the 35 s at most that it waits for a predecessor, are left to [the watcher](waiting_job_needs_a_lost_node.md).

# A Slurm job that may shrink waits for ever for rebooted nodes

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** With `--min-workers`, the job kept two nodes that lacked a shard, while the two that had it were idle.

**Cause.** It counted its nodes, and never asked what they held.

**Fix.** It keeps them only if they hold the latest commit.

**Test.** `test_a_job_that_may_shrink_keeps_only_nodes_that_hold_the_commit` in `tests/runtime/test_holders.py`.

**Cost.** None.

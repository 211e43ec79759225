# A requeued job left its local disks behind

**How it showed.** On other nodes it found "No good copy". Script: `requeue_leaves_local_disks_behind`.

**Cause.** Nothing asked Slurm for the nodes that held the shards.

**Fix.** `holders.py` chooses them from the commit log. `submit` names them, a job that is requeued sets its `ReqNodeList`,
and an allocation that lacks a shard goes back to the queue for them.

**Test.** `tests/runtime/test_slurm_faults.py`: `other_nodes_are_free_but_have_no_shards`,
`a_node_that_the_job_had_asked_for_is_lost`, and
`tests/runtime/test_holders.py`.

**Cost.** The job waits for particular nodes. If one of them fails while the job is pending, [a watcher](waiting_job_needs_a_lost_node.md) chooses afresh.

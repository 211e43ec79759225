# A job that lost its first node was never requeued

**How it showed.** The standby trained on, and the job ended as TIMEOUT. Script: `lost_first_node_ends_requeueing`.

**Cause.** Only the batch script could requeue, and with `--no-kill` a job outlives it.

**Fix.** `slurm_node.py` runs on every node and outlives its command. It requeues the job once Slurm has taken the script's
node away.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_first_node_is_lost`, and the two `everything_happens_...`.

**Cost.** One more Python process on each node, which reads the list of allocations every 2 s. The nodes together ask Slurm
about the job less than once a second. Not measured. The job gives up its nodes, even if it has spares left.

**What failed.** A successor that is queued at the start: see [slurm.md](../slurm.md).

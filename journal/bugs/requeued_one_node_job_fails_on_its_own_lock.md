# A requeued job of one node failed on its own lock

**How it showed.** It was FAILED, with "in use". Script: `requeued_one_node_job_fails_on_its_own_lock`.

**Cause.** Its frozen predecessor held the lock, and `train` refuses a directory that is in use.

**Fix.** The script waits for the lock, and says so. The predecessor leaves when it wakes.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_last_allocation_is_frozen_with_the_lock`.

**Cost.** The job holds its node while it waits.

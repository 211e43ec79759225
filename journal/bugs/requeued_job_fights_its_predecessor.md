# A requeued job fought with its own earlier processes

**How it showed.** The lead changed four times in a minute, with no commit. Script: `requeued_job_fights_its_predecessor`.

**Cause.** Nothing told two allocations apart, and coordinators with standbys share the run's lock.

**Fix.** Each allocation appends a record to a list beside the commit log (`allocation.py`). Every node kills its command
once it finds a later record, and the new allocation waits up to 30 s for the lock.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_last_allocation_is_still_alive`.

**Cost.** A new directory, `DIR/allocations`, or a new prefix in etcd. An allocation starts 30 s later if its predecessor is
frozen.

# A Slurm job held its nodes for ever, on a full disk or with expired keys

**Found by.** An independent test of the operator's tools.

**How it showed.** It neither trained nor failed. A plain `train` made room on the same disk, and finished.

**Cause.** Every failure to reach the list of allocations counted as an outage.

**Fix.** With no room for its record, an allocation goes on without one, since no commit depends on that list. So does a Job's first pod, without the hash of its image. A store that refuses the keys for 60 s fails the job.

**Test.** `test_an_allocation_begins_on_a_full_disk`, and the one after it, in `tests/runtime/test_slurm_faults.py`.

**Cost.** An allocation with no record is not counted as wasted, and does not notice a successor until the commit log fences it.

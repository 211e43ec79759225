# A second `doctor` on local disks never ends

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** In new directories at the same paths, it resumed the first one's log in etcd, and waited for its shards.

**Cause.** The log's name followed from the path.

**Fix.** A trial's default name is random, in `calibrate` too. A given name that is in use is refused.

**Test.** `test_each_trial_has_a_log_of_its_own_in_etcd` in `tests/runtime/test_doctor.py`.

**Cost.** None.

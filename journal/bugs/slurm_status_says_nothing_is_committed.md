# `status` of a Slurm job on local disks says that nothing is committed

**Found by.** An independent test of the launchers.

**How it showed.** On the login node it said "not running" and "last commit none", while the run committed.

**Cause.** That node's directory had only the script.

**Fix.** `submit` leaves `etcd.json` there. A machine that cannot see the lock says "unknown". For a job of an earlier release, `status` says that the log is in etcd.

**Test.** `test_on_the_login_node_status_finds_the_etcd_of_a_slurm_job` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

# `export` says that an older Slurm run on local disks has no commit

**Found by.** An independent test of the operator's tools.

**How it showed.** 1bebcaf0 had submitted the run, and left no note of its etcd on the login node.

**Cause.** Only `status` looked at the batch script.

**Fix.** [Every reader does](run_on_hosts_can_neither_go_back_nor_fork.md). Also, `submit` now demands `--secret-file` if the directory remembers an etcd, where the job used to fail at once.

**Test.** `test_on_the_login_node_status_finds_the_etcd_of_a_slurm_job` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

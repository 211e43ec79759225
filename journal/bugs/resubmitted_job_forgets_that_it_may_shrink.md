# A launcher forgot what the run remembered

**Found by** an independent test.

**How it showed.** Without the remembered `--min-workers`, a Slurm job gave up its allocation at the first lost node. In `slurm_resume_that_leaves_out_etcd_fails_on_a_new_first_node` it failed without the remembered `--etcd`.

**Cause.** Launchers read only the command line.

**Fix.** `submit` passes both on as flags. It also asks for GPUs if the run is for GPUs, which has not been tested.

**Test.** `test_a_job_is_given_the_etcd_and_the_smallest_mesh`.

**Cost.** None.

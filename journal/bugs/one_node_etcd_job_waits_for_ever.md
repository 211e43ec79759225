# A job of one node waited for ever for a second copy

**How it showed.** With `--etcd`, it held its node and never ran a step. Script: `one_node_etcd_job_waits_for_ever`.

**Cause.** The number of nodes followed from the mesh alone.

**Fix.** It is at least `--copies`, as given or as the run remembers it. A job with too few workers, or too few nodes in the
cluster or in the user's `--nodes`, is refused.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_mesh_fits_on_fewer_nodes_than_its_copies`.

**Cost.** Such a job takes two nodes.

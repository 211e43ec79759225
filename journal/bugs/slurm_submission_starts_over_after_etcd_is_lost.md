# A Slurm submission started over after etcd was lost

**Found by** an independent test.

**How it showed.** The same `submit` got other nodes, and trained from step 0 with no message.

**Cause.** An empty log was taken for a new run, and the login node's etcd.json had no run id.

**Fix.** etcd.json has the id. One that 0.3.0 wrote is evidence of a run too.

**Test.** `test_a_directory_that_has_only_submitted_a_run`.

**Cost.** None.

# `submit --dry-run --etcd` failed where Slurm is installed but does not answer

**How it showed.** `test_submit_reaches_etcd_with_the_jobs_secret_and_with_no_other` failed on such a machine.

**Cause.** Choosing the nodes that hold the shards asks `sinfo`, and its failure ended even a dry run.

**Fix.** A dry run says so, and prints the script without those nodes. A real submission still fails.

**Test.** That one.

**Cost.** None.

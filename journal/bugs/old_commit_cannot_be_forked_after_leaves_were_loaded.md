# An earlier commit could not be forked once a leaf had been loaded

**Found by** an independent test of the clients.

**How it showed.** `--fork-from run@4` and `--from-step 4` tried to load a file that only a later command had named.

**Cause.** Both were compared with the run's latest record.

**Fix.** They use [a commit's own record](export_pairs_a_commit_with_another_jobs_config.md).

**Test.** The two tests of that page, which go back to and fork such a commit with its own job.

**Cost.** Going back with a job that has changed since that commit needs `--allow-change` again.

# A restarted coordinator repeats stale orders

**Found by.** An independent test of the launchers, by reading.

**How it showed.** `--readmit` stayed in the arguments of a coordinator that `submit --hosts` started again, so it could lift a later bar. And each host remembered its secret by a path in `/proc`, which later was another process's file or pipe.

**Cause.** Both outlived the command that they were meant for.

**Fix.** `--readmit` is [spent with the first commit](requeue_reuses_allow_change_and_trains_other_data.md). A remembered path in `/proc` is followed only while it leads to a secret in memory.

**Test.** `test_the_remembered_path_of_a_secret_in_memory_never_leads_to_another_file` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

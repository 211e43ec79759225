# Slurm was told that an unfinished job had completed

**How it showed.** A job that printed a line and then lost a coordinator's node was COMPLETED at step 169 of 100,000. Script:
`lost_node_completes_unfinished_job`.

**Cause.** `srun` exits with 0 for a lost node, and the batch script took the last line of that step's output for the run's
result.

**Fix.** Only `meshcut train`'s own JSON counts, and only if it names a commit and no signal stopped it. The script then reads the
log itself, since a job can print that JSON too.

**Test.** `tests/runtime/test_slurm.py`: `test_what_a_job_prints_is_not_taken_for_its_result_when_a_coordinators_node_is_lost`.

**Cost.** None.

# Two submissions share one run

**Found by.** A reading of the known limits.

**How it showed.** Two `submit --hosts` could take the lead from each other in turn, if neither could lock the hosts' directory, or if one woke from a long suspension. Under Slurm, a second job was accepted for an `--etcd-name` whose first job had not started.

**Cause.** Only the submitting machine held the lock, and nothing beside the log said which submission was the latest.

**Fix.** If the submitting machine cannot lock the directory, the first host does. Each submission also stores a mark beside the log, and a coordinator with an earlier one does not start. A Slurm job is noted in etcd as soon as it is queued.

**Test.** `test_a_second_submission_is_refused_although_neither_can_write_to_the_hosts_directory` and `test_a_submission_that_wakes_after_another_starts_no_coordinator` in `tests/deploy/test_hosts.py`, and `test_a_second_job_for_the_same_log_is_refused_before_the_first_has_started` in `tests/runtime/test_slurm_faults.py`.

**Cost.** One more SSH connection, if a host holds the lock.

# A requeue uses `--allow-change` again, and trains other data

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** The corpus gained a file during a job that had been submitted with `--allow-change data`. After a preemption the job trained on the new corpus, and completed.

**Cause.** Every start of a submitted coordinator repeated the flag. So it was with `--readmit`.

**Fix.** Each submission has a mark. Its first command notes beside the log which commit it found, and a command that finds another drops both flags. A note by `submit` itself would have missed pods on a volume that it cannot reach, and scripts that are given to `sbatch` by hand.

**Test.** `test_a_permission_is_spent_once_its_submission_has_committed` in `tests/deploy/test_submitted_code.py`.

**Cost.** None.

# A Slurm job ends for good if its script's shell is killed

**How it showed.** An independent review sent SIGKILL to the shell, and the job was `FAILED` at its first commit.

**Cause.** The job steps requeue only a job that is running or has timed out.

**Fix.** None. It is a known issue, and loses no commit.

**Test.** `test_a_job_whose_scripts_shell_is_killed_is_requeued` in `tests/runtime/test_slurm_faults.py` is expected to fail.
`it_is_cancelled_through_its_batch_script` there guards against the attempt below.

**Cost.** None.

**What failed.** For a while the steps also requeued a job whose reason was `JobLaunchFailure`, which is what Slurm 22.05 says of a script that
a signal has killed. A second review then ran `scancel --batch JOB`, and the job was soon training again. Slurm carries that out by sending
SIGKILL to the shell, and gives it the same reason. It leaves a line in the job's output, but other nodes may see that file late, or never.
A job that comes back after `scancel` is worse than one that ends when somebody kills its shell, which is too small to be killed for its memory. So the fix was undone.

# An outage of Slurm's controller ended a job

**How it showed.** slurmctld was away for 40 s as the job stopped, and the job was FAILED. Script:
`busy_controller_drops_the_requeue`.

**Cause.** The script asked once.

**Fix.** It asks until the controller answers, and until the answer shows that the job has been requeued or cancelled.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_controller_is_away_as_the_job_stops`.

**Cost.** None. Nobody else can be given the nodes meanwhile.

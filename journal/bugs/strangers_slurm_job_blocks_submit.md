# A stranger's Slurm job blocked `submit`

**How it showed.** In an independent review. Another user queued a held job with the run's job name, which `squeue` shows to all. It was then listed as the run's, for which `submit` refuses, and the owner cannot cancel it.

**Cause.** A run's jobs were known by name or script alone.

**Fix.** Only the jobs of users who are trusted, own the run directory or are in a group that may write to it count.

**Test.** `test_a_strangers_job_of_the_same_name_does_not_pass_for_the_runs`, on a real Slurm.

**Cost.** The job of a colleague who may write only by an access control list is not seen, unless they are in `MESHCUT_TRUSTED_USERS`. The run's lock still keeps two jobs apart.

**Second fix.** `squeue` prints a job's name as it is, so a name with a line break and tabs forged a row of root's, and blocked `submit` again. A tab also hid a renamed job of the run's own.
Each field now ends with a random mark, which `squeue` gets in its environment. The same test covers both.

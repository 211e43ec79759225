# `scancel` cuts a long save short

**Found by** an independent test.

**How it showed.** A save of 45 s was killed 30 s after `scancel`, and the steps since the last commit were lost. No command both committed and ended the job: `scancel --signal=TERM` requeued it.

**Cause.** After a plain `scancel`, Slurm sends SIGTERM, and SIGKILL once `KillWait` has passed.

**Fix.** `scancel --signal=INT` starts no such clock. The job commits, and then cancels itself. `submit` prints that command.

**What cannot be fixed** is the plain `scancel`. `KillWait` is the administrator's, a cancelled job cannot refuse or extend it, and the SIGKILL goes to every process of the allocation. The state is only in those processes, and in memory that goes with them.
So a state that takes longer than `KillWait` to store is lost, whatever the job does. A saver that escaped the allocation would run on a node that Slurm has given to somebody else. No commit is lost.

**Test.** `test_a_job_that_is_interrupted_commits_before_it_is_cancelled` in tests/runtime/test_slurm.py. The plain `scancel` is the expected failure beside it.

**Cost.** None.

# A slow slurmd ended a job at its warning

**How it showed.** The job committed, and was FAILED. Script: `slow_slurmd_drops_the_requeue`.

**Cause.** The script requeued only a job that was RUNNING, and this one was SIGNALING.

**Fix.** Every state of a job that still has its nodes counts, and `scontrol requeue Incomplete` keeps a cancelled job
cancelled.

**Test.** `tests/runtime/test_slurm_faults.py`: `a_slurmd_is_slow_to_take_the_warning`.

**Cost.** None.

# A job that is submitted from an interactive one never trains

**Found by.** An independent test of what the code assumes about its surroundings.

**How it showed.** Every `srun` failed with "CPU binding outside of job step allocation".

**Cause.** `sbatch` passed on the shell's `SLURM_CPU_BIND`, which `srun` reads as an option.

**Fix.** Inside a job, `sbatch` gets only those `SLURM_*` that say how to reach Slurm. For a script that the user gives to `sbatch`, `srun` also goes without the variables that bind or redirect a step.

**Test.** `test_a_job_inherits_nothing_from_the_slurm_job_that_submits_it` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

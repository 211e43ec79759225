# A job ended for good when its script's process was killed

**How it showed.** In an independent review, SIGKILL to `slurm_job.py`, as from the kernel when memory is short, left the job `FAILED` with no word.

**Cause.** The batch script was that process, and Slurm ends a job with its script.

**Fix.** The shell stays, and after such a kill runs the program once more, only to requeue the job. That counts towards the five
allocations that may commit nothing.

**Test.** `the_script_is_killed` in `tests/runtime/test_slurm_faults.py`.

**Cost.** Three more lines in `job.sbatch`. Older scripts work as before. A kill of the shell itself still ends the job, as `scancel --batch` is meant to.

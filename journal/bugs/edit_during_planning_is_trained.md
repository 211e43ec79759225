# An edit during planning is trained

**Found by.** An independent test of the launchers.

**How it showed.** A file that was saved while `submit` planned was trained, with exit code 0.

**Cause.** The launchers read the files again after the trial. Slurm jobs read them at each start, so a sweep that edited one file between submissions trained its last version every time.

**Fix.** `submit` reads the job's file as it begins, and the trial hands back the very texts that it ran, with a hash for each module. Every coordinator gets those, and the time of the submission. A file of the job's that
is not among them and is newer than that time is refused. Under Slurm the texts are stored beside the log, sealed with the run's secret. Putting them in the batch script would have trained old text for a user who edits the job and
gives the script to `sbatch` again.

The first attempt read the clock before the process's age. On a loaded machine that put the start too early, and refused a file that was written just before the command. On a file server, whose clock
may be ahead, edits count only from the moment at which the job's file is read.

**Test.** `test_an_edit_during_planning_is_not_trained` in `tests/deploy/test_submitted_code.py`. `test_a_queued_job_trains_the_text_and_the_run_that_were_submitted` in `tests/runtime/test_slurm.py`.

**Cost.** An edit no longer reaches a requeued Slurm job. A job that writes a module into its own folder and imports it cannot be submitted.

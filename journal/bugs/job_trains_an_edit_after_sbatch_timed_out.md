# A job trained an edit after sbatch had timed out

**Found by.** An independent test of the operator's tools.

**How it showed.** The controller was busy, so `sbatch` failed although the job was queued. That job trained a later edit, and completed.

**Cause.** The submitted texts applied only to the job with the number that `sbatch` had printed. Any other was taken for one that the user had queued by hand.

**Fix.** `submit` gives the script a random argument, and records that first. A variable would not survive `--export=NONE`, and `--comment` is the user's.

**Test.** `test_a_job_trains_the_submitted_text_although_sbatchs_answer_was_lost` in `tests/runtime/test_slurm_faults.py`.

**Cost.** None. Such a job has no watcher.

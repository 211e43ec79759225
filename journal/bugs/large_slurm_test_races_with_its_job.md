# The large Slurm test raced with its own job

**Found by.** A review of the tests.

**How it showed.** The large job lasted 280 s, and the short jobs before its faults once took 168 s.

**Cause.** Only the pace of its batches kept the job from ending.

**Fix.** Batch 500 does not come until the short jobs are done, so 100 slow steps are always left for the faults. `--stall-limit 3600` keeps that wait from counting as a fault.
The pace, faults, limits and assertions are the same.

**Test.** `test_a_large_job_loses_nodes_beside_a_stream_of_short_ones` in `tests/runtime/test_slurm.py`.

**Cost.** None.

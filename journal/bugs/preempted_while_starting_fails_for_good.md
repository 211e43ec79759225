# A job that was preempted as it started failed for good

**How it showed.** It was FAILED, with "Meshcut does not start". Script: `preempted_while_starting_fails_for_good`.

**Cause.** SIGTERM killed the steps that look for ports.

**Fix.** Whatever is not a diagnosis sends the job back to the queue. A preempted allocation is not counted as wasted.

**Test.** `tests/runtime/test_slurm_faults.py`: `it_is_preempted_again_and_again_while_it_starts`.

**Cost.** A Python that cannot start in a job step is reported after five allocations.

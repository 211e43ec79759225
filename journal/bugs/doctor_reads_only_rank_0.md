# The doctor passed a worker whose integers were all wrong

**How it showed.** Worker 1 read every integer back from its device one too high, and every check passed. It had no script.

**Cause.** Only rank 0 reports metrics, and the job's state had no integers.

**Fix.** Each device sums its own block or copy of every collective's result, and all the sums are compared. They also add up
in the state, so what each worker saves shows in the replayed steps.

**Test.** `tests/runtime/test_doctor.py`: `test_it_finds_a_worker_whose_own_results_are_wrong`.

**Cost.** None that matters.

# An observer drew a job object's random numbers

**Found by** a review of the known limits.

**How it showed.** A batch that seeded NumPy's global generator had other values while an observer drew from it.

**Cause.** The two ran on different threads of one process.

**Failed attempts.** Each waited 2 s at most, unless a batch had been seen to change a global generator. That missed a PyTorch dataset, whose generators are put back. With that declared, it still missed a `batch` which restores them itself.

**Fix.** They take turns with no limit (runtime/loader/observing.py), under `open` too. Only once the run has ended do observers run beside a stuck batch, whose result nobody takes.

**Test.** `test_an_observer_never_draws_a_job_objects_random_numbers`, `test_a_brief_observer_never_runs_beside_a_batch`, `test_a_batch_that_restores_a_generator_is_safe_from_an_observer_that_draws_late`.

**Cost.** A slow observer holds up a job object's run, and a stuck batch delays the observers' events. See also [the feed](../one-feed.md#costs).

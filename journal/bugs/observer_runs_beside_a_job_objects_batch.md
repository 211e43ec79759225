# An observer drew a job object's random numbers

**Found by** a review of the known limits.

**How it showed.** A batch that seeded NumPy's global generator had other values while an observer drew from it.

**Cause.** The two ran on different threads of one process.

**Fix.** They take turns (runtime/input/observing.py). A plain lock would let a blocked observer stop the run, and a stuck batch hide its events. So each waits 2 s at most, unless a batch has been seen to change a global generator.
A review found that this missed a PyTorch dataset, whose generators are put back. Such a dataset now declares its use, and a slow observer that changes a generator is waited for too.
That leaves a `batch` which restores the generators itself, beside an observer that first draws after 2 s.

**Test.** `test_an_observer_never_draws_a_job_objects_random_numbers`, and the last three tests in `tests/api/test_job_object_faults.py`. The very last is expected to fail.

**Cost.** See [the feed](../one-feed.md#costs).

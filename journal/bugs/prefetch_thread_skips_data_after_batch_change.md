# A source that a thread called lost its place

**Found by.** A review of the known limits.

**How it showed.** Step 6 began at example 40, and not 20.

**Cause.** The offsets were in a variable of one thread.

**Fix.** The job's threads take part in the batch that is being made. A job that calls ahead cannot change its data, since nobody knows which call was trained on. See [the design](../places.md).

**Test.** `tests/test_place_histories.py`, and `tests/test_places.py`: `test_a_job_that_makes_batches_ahead_goes_on_only_with_the_same_data`.

**Cost.** None.

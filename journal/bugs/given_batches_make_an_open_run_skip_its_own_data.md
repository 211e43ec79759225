# A given batch passed over one of the job's own

**Found by** an independent test.

**How it showed.** A loop that alternated its own batches with the job's saw half of the job's examples.

**Cause.** Nobody reports a place for a given step, so the reader caught up over it, as it does over any batch that it has not made.

**Fix.** A cursor lists the batches that take nothing (`Cursor.idle`). They keep their numbers, so schedules and declared shapes still go by the step. The present cursor needs one range, and the chain's first has them all, for the recheck. A commit of 0.3.0 has none, so its earlier batches are made again as they were.

**Test.** `tests/data/test_given_batches.py`, and `test_a_given_batch_uses_up_none` in `tests/api/test_open_data.py`.

**Cost.** A few bytes in a commit for each range of given steps.

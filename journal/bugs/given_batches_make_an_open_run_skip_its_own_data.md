# A given batch passed over one of the job's own, and no page said so

**Found by** an independent test.

**How it showed.** A loop that alternated its own batches with the job's saw half of the job's examples.

**Cause.** Step n takes `batch(n - 1)`, for a feed as for a function, and the manual said "the job's next batch".

**Fix.** Only the manual has changed. The reproduction asks that the feed wait instead, and still fails. That would part a feed's batch numbers from the steps, on which its schedules, the declared shapes, the loaders' reading ahead and the chains of stored runs all rest.

**Test.** `test_a_given_batch_uses_up_none` in `tests/known_issues/test_open_data_order.py`, an expected failure.

**Cost.** None.

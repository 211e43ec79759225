# One given batch ended the audit of all earlier ones

**Found by.** A review of the known limits.

**How it showed.** A resume on changed data exited with 0.

**Cause.** A given batch began a new chain.

**Fix.** The chain lists the ranges of given steps, whose hashes count as 0. It begins again only after 4,096 separate ranges, so that commits stay small.

**Test.** `tests/api/test_open_data.py`: `test_a_given_batch_does_not_hide_a_change_to_the_earlier_ones`.

**Cost.** Up to 45 kB in a commit.

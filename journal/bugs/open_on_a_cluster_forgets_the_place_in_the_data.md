# `run.step()` on a cluster ignored the place

**Found by.** An independent test of clients and data.

**How it showed.** It took examples 56 to 63 for 36 to 43.

**Cause.** The caller made the batch with no place, and sent it as a given one.

**Fix.** A job object's batch is always placed and hashed in `run.step()`. See [the design](../one-feed.md).

**Test.** `tests/api/test_open_data.py`: `test_a_step_on_a_cluster_keeps_and_records_the_place`.

**Cost.** None.

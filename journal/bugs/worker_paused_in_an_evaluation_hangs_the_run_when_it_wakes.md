# A worker that woke after it was replaced stopped the next evaluation

**Found by.** An independent test of the core under load and faults.

**How it showed.** The run stood still.

**Cause.** Workers wrote their requests to a shared file, so the old one overwrote its successor's.

**Fix.** Workers open that file only for reading. Their requests are messages that name their generation. See [the design](../one-feed.md).

**Test.** `tests/inspecting/test_feed.py`: `test_each_worker_gets_every_batch_in_order_and_a_new_generation_starts_again` covers the protocol. The pause itself was rerun only by the reporter's script.

**Cost.** None.

# A stuck loader was not replaced during an evaluation

**Found by.** An independent test of stress and hangs.

**How it showed.** `--stall-limit` did nothing.

**Cause.** The agent never heard of evaluation batches.

**Fix.** It now asks for them, times them and reports them. See [the design](../one-feed.md).

**Test.** `tests/inspecting/test_feed.py`: `test_a_stuck_loader_is_replaced_during_an_evaluation`.

**Cost.** None.

# A stop never ended if a worker's confirmation crossed a grant

**How it showed.** Found by an independent test. The command was still there after five stall limits, with idle workers and no event.

**Cause.** The agent dropped an answer that came while the grant hid the request. The request came back with the same number, and no worker answers twice.

**Fix.** Answers are kept by their number. Every stop and hand-over also has a last deadline, for when no step, transfer or commit gets further.

**Test.** `test_an_answer_that_crosses_a_grant_is_kept` and `test_a_stop_ends_although_an_answer_never_comes` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** None.

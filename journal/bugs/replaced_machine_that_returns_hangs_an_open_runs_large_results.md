# A replaced machine that returned hung an open run

**How it showed.** An independent test paused a machine until a spare took its ranks. Once it was back, `run.weights()` and any call with over 4 MB of results waited for ever, and so did Ctrl-C.

**Cause.** The caller kept a second table of agents' connections, by ranks alone. The old agent's heartbeat overwrote the spare's entry, so large results were put down to a past generation and dropped.

**Fix.** That table is deleted. The state machine finds the connection by generation and ranks.

**Test.** `test_large_results_arrive` in tests/runtime/test_caller_links.py.

**Cost.** None.

# A history with large metrics never reached the standby

**How it showed.** An independent attack mirrored 4,000 steps with 1,000 numbers each over a link of 10 Mbit/s. In 70 s the leader connected seven times,
and the standby got no line.

**Cause.** A message held up to 4,096 lines, however long. The standby answers only whole messages, and after 10 s with no answer the leader starts again.

**Fix.** A message holds about 128 kB, and at least one line. The same history then arrived on one connection.

**Test.** `test_a_history_with_large_metrics_is_mirrored_in_parts_…` in tests/runtime/test_services.py.

**Cost.** More messages, and no change to the protocol. Speed was not measured.

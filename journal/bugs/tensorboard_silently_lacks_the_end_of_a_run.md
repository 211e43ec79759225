# TensorBoard silently lacked the end of a run

**Found by** an independent test of clients.

**How it showed.** With very short steps and 40 metrics, thousands of steps and the last evaluation were missing.

**Cause.** Points were dropped once 10,000 waited, and 10 s after the run's end.

**Fix.** The observer waits for as long as points are being written, which is safe now that it cannot hold up the supervision. If the writing is stuck or fails, the command says how much is missing. Steps that a killed command had not charted are [caught up](charts_lack_a_killed_commands_steps.md).

**Test.** `test_a_writer_that_is_only_slow_gets_every_point`.

**Cost.** Such a run's command exits later.

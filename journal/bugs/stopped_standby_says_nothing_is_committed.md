# A stopped standby said that nothing was committed

**How it showed.** It said so at commit 15. Script: `stopped_standby_says_nothing_is_committed`.

**Cause.** It reported its own coordinator's outcome, and a standby does not follow the log.

**Fix.** A stopped command reads the log. If it cannot, it names no step.

**Test.** `tests/runtime/test_cluster.py`: `test_a_standby_that_is_stopped_names_the_latest_commit`.

**Cost.** One more read of the log, which takes up to 8 s if etcd is down.

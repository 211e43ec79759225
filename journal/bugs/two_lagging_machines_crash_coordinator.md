# The coordinator crashed when every machine lagged

**How it showed.** In `two_lagging_machines_crash_coordinator` it died of a ValueError, and the step was aborted.

**Cause.** The gain of a move was measured against the slowest machine that stays, and none did.

**Fix.** The gain is then the whole lag.

**Test.** `test_every_machine_may_lag_in_a_way_of_its_own` in `tests/simulation/test_slow_machines.py`.

**Cost.** None.

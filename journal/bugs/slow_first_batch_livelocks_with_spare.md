# With a spare, a slow first batch was never finished

**How it showed.** In `slow_first_batch_livelocks_with_spare` a loader needed 2.5 stall limits to warm up. The ranks went back and
forth for ever.

**Cause.** A loader's allowance doubles with each restart, but only within a generation, and each hand-over began a new one.

**Fix.** The stall limit doubles each time that ranks go back to a machine with no commit in between. Trying a fresh spare does
not double it.

**Test.** `test_a_loader_that_needs_several_stall_limits_…` in `tests/simulation/test_phases.py`.

**Cost.** Until the next commit, a machine that is really stuck is then replaced later.

# Slow commits were blamed on the network

**How it showed.** In `slow_commits_blamed_on_links` the log's syncs took 0.3 s, and a `links` event told the user to measure the
links.

**Cause.** All of a step's time that no other cost explained was taken for waiting for the network.

**Fix.** Workers report how long each step waited for other machines, and no more than that is blamed on the links.

**Test.** `test_waiting_for_slow_commits_is_not_blamed_on_the_links` in `tests/simulation/test_slow_machines.py`. The made-up
costs in `test_waiting_for_the_slowest_loader_…` now include that wait; its assertions are the same.

**Cost.** `StepDone` and `Costs` have one more number.

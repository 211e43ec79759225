# A stuck batch ended a run beside a free spare

**How it showed.** In the simulator, one of twelve machines could not make a batch, and `--step-deadline` was shorter than `--stall-limit`. The spare stood in for
eight healthy machines, and the run then ended.

**Cause.** After [a deadline that recurs](missed_deadline_never_gets_spare.md), the machine whose workers had waited least is left out first. But no step is granted
until every machine has its batch, so no worker had waited at all. The stall limit was never reached, since each abort restarts the loader.

**Fix.** A machine that lacks the batch of the earliest unfinished step is left out first.

**Test.** `test_a_deadline_that_is_missed_before_the_stall_limit_…` in tests/simulation/test_outages.py.

**Cost.** None.

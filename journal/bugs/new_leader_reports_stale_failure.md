# A new leader reported an old failure

**How it showed.** In `new_leader_reports_stale_failure` a loss at step 258 was explained by a pause at step 62.

**Cause.** A spare remembers the fault of the last generation that it joined, and a new leader took any fault that it had not
handled itself.

**Fix.** A fault is ignored if a later generation has committed, or has finished a step by any agent's account.

**Test.** `test_a_new_leader_does_not_report_the_old_fault_…` in `tests/simulation/test_phases.py`.

**Cost.** None. If no witness of a loss survives, it gets a `resume` event and no `failure`.

# A standby that is still starting loses a stop's commit

**Found by.** The full test suite on a loaded machine, once [a stop that saves nothing](stop_exits_130_although_nothing_was_saved.md) had become an error.

**How it showed.** SIGTERM just after step 1 committed nothing. The standby had not yet printed its plan. The run's events were gone, so the cause was inferred, and then reproduced with a delay.

**Cause.** A standby lends its workers while it starts. A signal drained them only while it compiled. One that came while it took the lock or recorded the run killed them.

**Fix.** They are drained wherever the start is interrupted.

**Test.** `test_a_stop_commits_while_the_standby_that_has_lent_its_workers_is_still_starting` in `tests/deploy/test_hosts.py`.

**Cost.** None.

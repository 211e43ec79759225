# A leader that wakes reports an old commit after later ones (open)

**How it showed.** In [run 40 of the promise check](../promise-checks.md#the-check-on-the-final-code). The leader's machine was paused for 6.4 s, between the commit of step 180 and its event.
The standby resumed from step 180, and reported 180 and 183. The old leader then woke and reported 180, with the same digest, 0.3 s before it stepped down. No commit was lost.

**Cause.** A leader records the event when it hears that its commit is in the log, however long ago it was written. It does so at 8c232e7d too.
The repository's checker allows just this report. The documents did not, and nor does the independent check.

**Fix.** None, so this is a known issue. By its code, a progress display or the metrics would show the earlier step until the next commit, if they got that event after a later one. That was not run.

**Test.** `test_a_leader_that_slept_between_a_commit_and_its_event_reports_none_after_a_later_one` in `tests/simulation/test_scripted_faults.py`, which is expected to fail with local disks and with a shared one.

**Cost.** None.

**What failed.** Nothing was tried, for lack of time. A leader can also be paused after any check that it still leads.

# A standby that was about to lead abandoned its agents

**Found by** the test suite. `test_on_local_disks_a_standby_ends_the_audit_…` failed once under load, and then passed 15 times. Its output was not kept.

**How it showed.** The leader died after the last commit, during the audit. The standby said that no agent was left, audited alone, and exited with the right message. But the agents were never told, and went on waiting for a coordinator.

**Cause.** A standby reads the log every 10 s, in case it has missed the run's end. It took "no agent has a leader" for "no agent is left". That is also true for the half second or more between a leader's death and the takeover. We found this by reading. With a read every 0.1 s the test failed at once, waiting for its agent. We cannot prove that the first failure was this one.

**Fix.** A standby that has grounds to claim the lead leaves the audit to that takeover. It decides after the read, and only if it is still a standby. With a read every 0.1 s the test then passed 3 times of 3, side by side.

**Test.** `test_a_standby_that_is_about_to_lead_does_not_leave_its_agents_to_audit_alone` in `tests/simulation/test_stops.py`.

**Cost.** None. Agents that are too few for a takeover are still not told, and leave after their `--patience`.

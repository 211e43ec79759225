# A standby trained on after a stop

**How it showed.** Ctrl-C came as the leader's coordinator died. The command said "Stopped" and exited with 130, and the standby trained on.

**Cause.** The replacement found another leader, and left as any standby does. Only its command knew that the signal had been meant for a leader.

**Fix.** Heartbeats tell the command whether its coordinator leads, and it passes that on with the signal. The replacement then answers each status with `StopRun`, which the agents forward to their leader, and waits for the run's end.
Claiming the lead instead would have needed no message, but a coordinator that is cut off from most machines would then have deposed the only leader that could commit.

**Test.** `test_a_stop_as_the_leaders_coordinator_dies_…` in `tests/simulation/test_stops.py`, every schedule of `--stops` that only kills processes, and `test_a_stop_for_a_leader_that_has_just_died_…` in `tests/runtime/test_cluster.py`.

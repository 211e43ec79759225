# A hand-over exited with 143 although its save had failed

**Found by** an independent test of the core.

**How it showed.** A leader got SIGTERM under `--on-sigterm hand-over`, or SIGHUP with a standby, on a full disk. Four saves failed, and it exited with 143 or 129, with step 29 reported and 20 committed. If it lacked the machines for a replay, it said nothing.

**Cause.** It ended with an empty outcome, whatever had ended its wait.

**Fix.** A leader that leaves a running generation with unsaved steps ends with an error, of which it tells no agent. Its own agent is still drained. If a failure has undone the steps, it names them and exits with 143, since the run goes on and repeats them anyway. A pod that was told to stop reports 143 in both cases, or its eviction could fail the whole Job. An independent test of the fix found that a leader which had already given way in an outage of the log still left in silence. It now ends with an error too.

**Test.** `test_a_hand_over_by_a_leader_that_has_given_way_…`, `test_a_hand_over_that_cannot_commit_ends_with_an_error` and `test_a_hand_over_with_no_machines_…` in `tests/simulation/test_stops.py`, and `test_a_pod_that_is_taken_away_…` in `tests/deploy/test_kubernetes.py`.

**Cost.** After such a hand-over, the standby takes over up to 2 s later.

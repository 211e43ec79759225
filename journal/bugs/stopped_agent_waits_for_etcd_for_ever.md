# An agent that was told to stop during an outage of etcd never left

**How it showed.** In an independent review, which stopped each kind of process in each waiting state of the simulator.

**Cause.** The agent leaves after a commit, and the coordinator now waits for the log with no limit.

**Fix.** It may leave once both it and the log's oldest request have waited for `--stall-limit`, as when a stuck machine holds up the save.

**Test.** `test_an_agent_that_is_told_to_stop_waits_for_the_log_only_until_the_stall_limit`.

**Cost.** The steps since the latest commit are then repeated.

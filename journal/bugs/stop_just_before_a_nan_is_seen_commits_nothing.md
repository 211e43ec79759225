# A stop just before a NaN was seen committed nothing

**Found by** an independent attack on the fixes.

**How it showed.** A plain `train` exited with 1, and blamed its machines.

**Cause.** Its own agent was told to stop too, and so got no ranks for [the replay](stop_during_the_replay_of_a_nan_drops_reported_steps.md). The first fix's test stopped only the coordinator.

**Fix.** While a stop owes a replay, the leader takes no agent for one that is leaving.

**Test.** `test_a_stop_around_a_nan_commits_the_reported_steps` in tests/runtime/test_leaving.py, and the cases "stop all" in the simulator.

**Cost.** None.

# A stop that reached an agent first lost the replay

**Found by** an independent test of the fixes to storage.

**How it showed.** Every machine got SIGTERM during a replay, an agent 0.3 s before the leader. Step 60 had been reported, and 3 was committed.

**Cause.** Until the leader has the signal, it looks like a drain. The agent left at once, and the stop had no machines for its replay.

**Fix.** While reported steps are undone, the leader keeps a working agent for 2 s after it asks to leave. Having every drain wait for the whole replay was rejected, since a machine that is being taken away may have little time. A signal that is later than that finds the machine gone, and the stop says what is not committed and exits with 1.

**Still open: a signal that is over 2 s late.** We tried keeping the agent for as long as a replay is running. A stop that came 10 s after the drain then committed every reported step. But a plain drain during a replay of 200 steps of 1 s took 199 s in place of 3 s, in the simulator. A scheduler with a grace of 30 s would kill that machine before it had handed over its copies, and those matter more than steps that a resume repeats. Nothing tells the two cases apart until the leader has the signal, so any limit only moves the edge. `test_a_stop_that_reaches_the_leader_much_later_commits_the_reported_steps` is expected to fail.

**Test.** `test_so_does_a_stop_that_reaches_an_agent_before_the_leader`.

**Cost.** A drain during a replay takes 2 s longer.

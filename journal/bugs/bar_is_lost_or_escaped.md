# A bar was lost with its leader, or escaped by a restarted agent

**Found by** an independent reading of the core.

**How it showed.** In the simulator, a machine that had computed wrongly got its ranks back if the leader died before the log had the bar.

**Cause.** Only the leader knew of such a bar. And among agents of one name, a bar named one process, which a restart replaces.

**Fix.** Assignments carry the bars that the log lacks, and agents repeat them to the next leader. A namesake of a barred agent is barred too, unless the coordinator saw both run at once.
A bar is still lost if the leader and all agents die before the log has it, and then no `barred` event has been written.

**Test.** The last two tests of tests/simulation/test_corruption.py.

**Cost.** Sound agents that share the name need `--readmit` or their own `--machine` after a restart.

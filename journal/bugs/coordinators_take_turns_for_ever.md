# Two coordinators that each reached a mesh took turns for ever

**How it showed.** The simulator's lasting faults found it. With a link cut between two coordinators' machines and a spare, the
lead changed every 6 s, and no step of 6 s was ever finished.

**Cause.** Each saw leaderless agents for most of the mesh, and could not see all of the machines on which the other was running.

**Fix.** A standby does not claim while an agent has just told it that it runs a generation. If it sees none of the other's
machines, it waits twice as long each time that it is replaced.

**Test.** `test_a_standby_whose_spare_could_run_most_…` and `test_coordinators_that_see_nothing_…` in
`tests/simulation/test_phases.py`.

**Cost.** A takeover waits for the last agent's lease, and not for the majority's, which is up to a heartbeat later. After nine
defeats in a row a coordinator may wait up to 21 minutes, [unless its rival dies](deposed_coordinator_sleeps_through_its_rivals_death.md).

# A leader that could not reach one machine never gave way

**How it showed.** In `leader_cut_from_one_machine_never_yields` the standby reached every machine and the log, and the run waited
for ever.

**Cause.** A standby claimed the lead only when most of the mesh had no leader.

**Fix.** It also claims once the run has stood still for 10 s while it reaches a whole mesh, of which some machine has no leader.
A run whose leader has no spare for a stuck machine stands still too, and the agents pass that on.

So does one that has failed three times without progress, as when the only copy of a shard is on the machine that is cut off.

**Test.** `tests/simulation/test_phases.py`: the tests of standbys, and the schedules with lasting faults.

**Cost.** `Status` and `Assignment` have a new field each. A takeover can be needless if the leader was about to start, and then
aborts nothing.

**What failed.** The first rule counted only agents with loaded workers, but an agent that has never had a leader has no program.
The simulator found that.

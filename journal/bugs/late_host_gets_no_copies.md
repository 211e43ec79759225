# A second host that came late got no copies

**How it showed.** The scenario `late-host` of [the independent check](../promise-checks.md#a-fourth-independent-check). Three agents of one host filled the mesh, and the agent of a second host
joined after two commits. Half a minute later the first host's device was lost, and every commit with it. Starting all agents at once is enough, if one host is slower to start.

**Cause.** A spare in another place [is given a rank](two_agents_keep_both_copies_on_one_disk.md) only when a generation starts. A run without a fault starts no second one.

**Fix.** Once such a spare has loaded the program, the leader asks for a save and ends the generation after its commit, as it does for a slow machine. The next generation gives the spare a rank,
and it fetches copies of the kept commits. If the save fails, the steps go on, and the move is tried again after the next commit.

**Test.** `test_a_spare_that_comes_late_gets_copies_at_once_if_the_mesh_is_in_one_place`, and the two after it.

**Cost.** One more commit and one restore, with a `moved` and a `resume` event; not measured. Once it has committed there, the run has had several hosts, so it waits rather than commit on one device.
At first that held even if the late host could not run the job, which was [a new bug](faulty_late_host_stops_the_run.md). No format or protocol changes.

**What remains.** Until the second host has joined, all copies are on one device, which is a [known issue](../../docs/limits.md#open-bugs).

**What failed.** The first form moved eight times in two seconds under a new leader, which gives no rank to a spare while it awaits the last one's agents
(`test_no_generation_is_ended_for_a_spare_…`). And the simulator placed copies with no regard to shared disks, so its own recount refused them. It now passes over a disk that has a copy, as real agents do.

**Since then** [declared failure domains](../failure-domains.md) have replaced the code described here, and its tests that were expected to fail.

# With three copies, a rank could be held back from every machine

**How it showed.** An independent attack drew 15,000 histories of agents that come, go and are blamed, and gave them to `Membership.assign`. In 307, all with three or four copies, a rank stayed without a machine
although there were enough. For example, three agents of one host had the mesh, and then agents on two other hosts came together. No generation could start.

**Cause.** One rank was freed for another host. But each of the two had to leave a rank for the other, so neither took it.

**Fix.** A machine that adds a missing host or device may always take a rank. The next is then freed for the other. None of the histories is stuck now, and each shard is on as many devices as the run has had hosts.

**Test.** `test_a_rank_that_is_held_back_for_two_other_hosts_goes_to_one_of_them`.

**Cost.** None.

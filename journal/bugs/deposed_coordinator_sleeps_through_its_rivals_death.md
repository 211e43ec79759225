# A coordinator that had often been replaced left a leaderless mesh idle for up to 21 minutes

**How it showed.** In an independent review, in the simulator. Two coordinators were cut off from each other's machines for some minutes. The cut healed, and the leader lost power. The standby heard every agent say that it had no leader, and did nothing.

**Cause.** The back-off, which doubles with each defeat, could end only by running out.

**Fix.** It ends once an agent that has followed a later generation says that it has no leader. Agents that the rival has never reached do not count, so two coordinators that see nothing of each other still let each other commit.

**Test.** `test_a_coordinator_that_was_often_replaced_takes_over_at_once_when_its_rival_dies`.

**Cost.** None known.

**What failed.** If the cut lasts, the standby still waits, and that case is expected to fail. Only the log joins the two, and a rival between two commits writes as little there as a dead one. A cure needs heartbeats in the log. The wait is about as long as the two have fought.

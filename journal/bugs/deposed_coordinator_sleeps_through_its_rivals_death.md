# A coordinator that had often been replaced left a leaderless mesh idle for up to 21 minutes

**How it showed.** In an independent review, in the simulator. Two coordinators were cut off from each other's machines for some minutes. The cut healed, and the leader lost power. The standby heard every agent say that it had no leader, and did nothing.

**Cause.** The back-off, which doubles with each defeat, could end only by running out.

**Fix.** It ends once an agent that has followed a later generation says that it has no leader. Agents that the rival has never reached do not count, so two coordinators that see nothing of each other still let each other commit.

If the cut lasts, only the log joins the two. So a coordinator that takes the lead back, with no agent having told it that its rival is gone, appends a heartbeat whenever the log has stood still for 3 s. It does so for as long as the rival can wait, and not while it lacks machines. The rival tries to claim every 8 s, on condition that the log has not grown since its last try. A claim that proves wrong doubles those 8 s, so a slow log cannot bring back the endless turns.

**Test.** `test_a_coordinator_that_was_often_replaced_takes_over_at_once_when_its_rival_dies`, in sight and out of sight, and the two tests before it.

**Cost.** The log has a new kind of entry, which earlier versions cannot read. It gets at most 430 small ones for each such takeover, and none for a takeover that agents witness. An outage of the log makes such a leader step down without waiting for its next commit.

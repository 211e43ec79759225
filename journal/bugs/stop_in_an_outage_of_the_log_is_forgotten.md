# A stop in an outage of the log was forgotten

**Found by** an independent test of the core.

**How it showed.** In a run with a standby, etcd was down for 20 s, and the leader gave way. Ctrl-C to it gave 130, with step 119 reported and 30 committed. When etcd was back, the standby trained on. With a short `--stall-limit`, a leader that was already stopping gave way too.

**Cause.** A leader that had given way was a standby like any other, and a standby that is stopped just leaves.

**Fix.** A leader that is stopping never gives way for the log. One that has given way with unsaved steps, and has heard of no successor, exits with 1. It also ends the run through the agents, for which it is still the last leader.

**Test.** `test_a_stop_to_a_leader_that_has_given_way_…` and `test_a_leader_that_is_stopping_does_not_give_way_…` in `tests/simulation/test_stops.py`.

**Cost.** None for a step. The workers have given up their state by then, so a resume repeats those steps.

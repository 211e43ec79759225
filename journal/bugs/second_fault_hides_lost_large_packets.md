# A second fault put off the abort for lost large packets

**How it showed.** An independent attack dropped one link's large packets, kept the other workers going for 3 s, and cut the leader off at 6 s.
The workers aborted after 10.8 to 11.0 s, on both engines. In the simulator a pause of the leader, the sender or its agent did the same.

**Cause.** Leases end 9 s after the oldest sign of life, and 9 s after a stall began, so that two timeouts cannot add up. A link that loses only large
packets is not silent, and while some worker computes there is no stall. So this one fault depended on the leader's verdict, and on its arrival.

**Fix.** Leases also end 9 s after data began to go unanswered with no link congested. Each agent ages what its workers last reported, and the leader
ages that from its arrival, so a pause of either cannot lengthen a lease, and a slow round trip is not counted twice.

**Test.** `test_lost_data_aborts_in_time_although_a_second_fault_…` in tests/simulation/test_outages.py, whose four cases failed before, and
`test_data_that_is_only_late_…`. On real processes, twelve spells of loss, policing and slow links aborted nothing. In eleven runs at 10 Mbit/s, behind deep and
tiny queues, the new limit took at most 1.2 s off a lease, where the older ones took 2.5 to 7.1 s.

**Cost.** A status has one more field. Speed was not measured.

**What failed.** Any congested delivery starts the 9 s again, and a worker that wakes from a pause often causes one. So the attack's own case, which used a pause to
keep the step going, was in time in only 5 of 14 later runs, and took up to 11.1 s in the others. In at least one of those no large packet was sent in the first 3 s.
Leases now end 5.5 s after the last congestion if data is still unanswered, which makes `test_lost_data_aborts_in_time_although_congestion_…` pass.

Congestion of over 5 s still delays the abort. We tried giving up any data that is unanswered for 8.5 s. That abort then came in time, but a link that was only
starved aborted too (`test_data_that_is_only_late_…`), since both report the same. Only a probe with large packets, beside small ones, could tell them apart.

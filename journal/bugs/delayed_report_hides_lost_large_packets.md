# A delayed report put off the other machines' abort for lost large packets

**How it showed.** An independent attack drew 900 simulated schedules in which a link lost its data and one or two more faults followed. In 19 the abort took over
10 s, and up to 11.6 s. In each, the sender's statuses were queued, or the leader paused.

**Cause.** The leader [dated the loss](second_fault_hides_lost_large_packets.md) from the status's arrival. That is right for the sender's own lease, which is
shortened by the delay anyway. For every other machine, the delay was added to the 9 s.

**Fix.** A status says when it was sent at the earliest, on the leader's clock, and the other machines' leases count from that. All 900 are now in time.

**Test.** `test_lost_data_aborts_other_machines_in_time_…` in tests/simulation/test_outages.py.

**Cost.** A status has one more field. Of 500 simulated slow links, 15 more aborted a step. All had a round trip of 3 s, either to the leader or to two machines, and
links that were never silent. That is where [a deep queue](slow_link_deep_queue_false_abort.md) aborts already. Nothing changed up to 2.5 s. Speed was not measured.

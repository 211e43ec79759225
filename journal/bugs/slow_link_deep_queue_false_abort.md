# A link of 10 Mbit/s behind a deep queue aborted a step

**How it showed.** In `slow_link_deep_queue_false_abort` a lease ran out about 11 s after the link slowed, although no packet was
lost.

**Cause.** There were two. A machine's own signs of life went to the leader and came back in its lease, so the round trip was
taken off the 9 s twice, and one of 4 s was too long. And Meshcut limits TCP's retransmission timeout to 1 s. Behind a longer
queue each of 32 connections sent its 60 kB again every second, which is more than the link carries, so the queue grew without
end.

**Fix.** The leader limits a lease by the other machines' signs of life, and the agent applies its own. The 5 s count from the
last answer's arrival. Leases now bear a round trip of 6 s. And once all of a worker's sending connections to a host, and at least
three, expect over a second, their timeout may rise to the least of those estimates, up to 4 s. The queue then settles at about 3
MB.

**Test.** `test_a_queue_that_holds_…` in `tests/simulation/test_scripted_faults.py`, and `test_retransmissions_wait_for_a_queue_…`
in `tests/rpc/test_tcp.py`.

**Cost.** Behind such a queue a packet that is really lost is resent later. With 50 Mbit/s and a queue of twelve packets the
timeout never rose, in one run on each engine. Speed was not measured.

**What failed.** The change to leases alone passed on the native engine, and only put the abort off on the jax engine. There the
margin is still thin: in three runs the least time left of a lease was 0.8 to 2 s. A queue of 10 s in one direction cannot be cured: while nothing
that a machine has sent in that time has arrived, it looks exactly like one that was cut off. That proves nothing for a round trip of 6
to 20 s. There a lease would have to rest on an estimate of the other side's clock, and [the one attempt](../slow-links.md#the-false-aborts-that-remained)
made another abort take 12.3 s. The test's case of 5 s each way shows what remains, and is expected to fail.

On a machine with several times as many busy processes as cores, that margin is not enough. A lease ran out in 3 of 6 later runs of
the script, one of them at 9876dfb, 8 to 15 s after the link slowed.

A later review traced 16 more runs on the jax engine, of which one failed, with four such clusters on three cores. The cause is the queue, which leases
count twice: a data connection is silent for about one round trip, and that news then needs another on the control connections, which wait in the same
queue. So a round trip of 3 to 4 s uses up the 9 s. One packet on each of 32 connections makes 1.9 MB, or 1.5 s. The rest are needless copies, which
made it up to 4.7 MB. The kernel resends a packet two or three times before any answer shows that there is a queue, and one connection with an old,
short estimate keeps the timeout at 1 s for all its neighbours.

Nothing was changed. Leaving a link's silence out of leases would make a cut plus a second fault late. A longer first timeout would hold up the whole
mesh for every packet that is really lost, and starve links behind a tiny queue for longer. Gloo's packets cannot be made smaller.

In the simulator, with one machine behind the queue, a round trip of 3.5 s was borne and one of 4 s was not. That now holds even if the links are never silent,
since [leases count unanswered data too](second_fault_hides_lost_large_packets.md). Before that change, such links bore 6 s. It was kept, because links behind a
real queue do fall silent. No lease can do better: when it ends, the machine has heard just what it would have if the link had failed and the leader had then died.
A leader behind 200 kbit/s and an endless queue also lost its leases, after 8 s, on both engines.

`test_a_queue_in_which_the_workers_data_waits_too_…` in `tests/simulation/test_outages.py` shows this at 4.5 s, and is expected to fail there.

# Other links' traffic put off the abort for lost large packets

**How it showed.** The [independent check](../promise-checks.md) dropped the large packets to one machine, and then paused every worker
twice for under 4 s. In 3 of 20 tries, on both engines, the abort came after 10.7 to 11.0 s (P42).

**Cause.** [That fault](lost_large_packets_end_the_run.md) was declared once the whole mesh had delivered nothing for 6.5 s, since an
overload can starve one connection while others deliver. So any byte on a healthy link started the count again, such as those that
workers send on waking. And after a pause an idle link seems silent until its next probe, which put the verdict off by up to 1.6 s more.

**Fix.** A queue that starves one link is full, so the links that get through it wait there or lose packets too. Only such a delivery
now counts as an excuse. A link whose data has gone unanswered for 7.5 s, the limit for a silent one, fails whatever else seems silent,
if there has been no excuse for 4 s, which is the longest time between two resends. Only new bytes that are acknowledged are an answer,
unless the peer has no room.

**Test.** `test_lost_data_aborts_in_time_although_…` and `test_lost_data_is_not_excused_…` in tests/simulation/test_outages.py, and
`test_data_that_arrives_freely_…` and `test_a_link_is_congested_…` in tests/rpc/test_links.py. Ten new tries of the check's fault all
aborted in time. Fourteen spells of 10 Mbit/s, behind queues of 12 to 100,000 packets and on both engines, aborted nothing.

**Cost.** A field of `Traffic` has another meaning. No system call was added. Speed was not measured.

**What failed.** Dating deliveries by the kernel's clock, the first fix, left 1 try in 20 at 10.9 s. And the abort is still late if other
links stay congested for over 5 s after the loss begins. That case of the first test is expected to fail. To judge a link with no regard
to the others would abort healthy steps: at 10 Mbit/s one has been [starved for 14 s](../slow-links.md#windows-instead-of-pacing).

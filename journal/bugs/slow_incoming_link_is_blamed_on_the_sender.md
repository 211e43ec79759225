# A slow incoming link was blamed on the sender

**Found by** an independent test of the core.

**How it showed.** With 10 Mbit/s towards one machine, on the jax engine, a healthy machine was replaced, and the run stayed six times as slow.

**Cause.** A link's time counts against its sender. In a ring each machine sends to only one other, so the median over its connections cannot clear it. The moved ranks then rested for ten minutes.

**Fix.** Each status names the rank to which the machine has been sending longest. If a sender's successor is as slow to send to the same machine, the lag counts against that one. The first sender may take over at once, so one spare is enough. In the first case the slow machine now left 8 s after the healthy one, and the run made 7.6 steps a second in place of 1.5.

**What failed.** Counting the time at both ends lost on reading. In a ring, two machines would then look alike whichever is at fault, and with one spare neither would move. So the healthy sender is still named and moved first, which is the experiment that tells them apart.

**Test.** `test_the_machine_at_the_slow_end_of_a_link_is_found_with_one_spare` in `tests/simulation/test_slow_machines.py`.

**Cost.** That one move, and about 11 more bytes in a heartbeat and 22 in a status.

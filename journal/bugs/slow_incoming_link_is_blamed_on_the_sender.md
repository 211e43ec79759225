# A slow incoming link was blamed on the sender

**Found by** an independent test of the core.

**How it showed.** With 10 Mbit/s towards one machine, on the jax engine, a healthy machine was replaced, and the run stayed six times as slow.

**Cause.** A link's time counts against its sender. In a ring each machine sends to only one other, so the median over its connections cannot clear it. The moved ranks then rested for ten minutes.

**Fix.** Each status names the rank to which the machine has been sending longest. If a sender's successor is as slow to send to the same machine, the lag counts against that one. The first sender may take over at once, so one spare is enough. In the first case the slow machine now left 8 s after the healthy one, and the run made 7.6 steps a second in place of 1.5.

**What failed.** Counting the time at both ends lost on reading. In a ring, two machines would then look alike whichever is at fault, and with one spare neither would move. So the healthy sender is still named and moved first, which is the experiment that tells them apart.

**Still open: the healthy sender.** It moves after about 24 s, and the slow machine 8 s later. We measured whether the round trip of each agent's connection to the leader would tell them apart, with 10 Mbit/s and a queue of 100 ms. In either direction it was 42 to 82 ms on the slow machine, and at most 22 ms on the others. But with the slow link on the leader's own machine, that one had 15 ms and all others 43 to 79 ms, so the simple rule names the wrong end there. The state machines do not see round trips, and a rule with that exception was not built. `test_the_healthy_sender_on_a_slow_link_is_not_replaced` is expected to fail.

**The independent check** of the promises once found "no step for 19 s after a resume" (P48, seed 730911, `jax-large`). Its record has a machine moved for its link during a spell of 10 Mbit/s, and then a step that took 19 s, so the link was still slow. With no move, steps in those spells take 12 to 16 s. The same scenario and seed have since passed 3 times of 3, each with no move. So the check can still fail if such a move falls into a spell.

**Test.** `test_the_machine_at_the_slow_end_of_a_link_is_found_with_one_spare` in `tests/simulation/test_slow_machines.py`.

**Cost.** That one move, and about 11 more bytes in a heartbeat and 22 in a status.

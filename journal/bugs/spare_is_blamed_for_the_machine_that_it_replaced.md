# A spare was blamed for the machine that it replaced

**How it showed.** In the simulator, a rank went back and forth for ever between a healthy machine and one whose disk never answered. It looked like a fault of slots and of a cut link, since 18 of 150 worlds showed it with slots and none without.

**Cause.** A fault names a rank, and the leader judges it only once the next generation is gathered. By then a hand-over had given the rank to the spare, which was blamed for the straggler, and demoted.
That needs the same machine to be blamed twice in a row, and two failed saves had supplied the first time. Slots and the cut link had only changed the timing.

**Fix.** A generation remembers each rank's machine, and a machine that has taken the rank since is not blamed for any kind of fault.

**Test.** `test_a_run_gets_round_a_dead_disk_…` in `tests/simulation/test_slots.py`. The same faults pass in 1,000 of 1,000 worlds.

# A machine that died whenever it worked was never replaced

**How it showed.** In random schedules of the simulator. A machine died in each generation, and its new agent came within the 5 s in which the old one is missed. It got its ranks back each time,
beside a free spare, and no step was made.

**Cause.** A machine gives way when it is blamed twice running, but the leader compared agents, and each time there was a new one.

**Fix.** It compares the machines' names.

**Test.** `test_a_machine_that_dies_whenever_it_works_and_is_back_before_it_is_missed_gives_way_to_a_spare`.

**Cost.** None.

# A stuck local disk aborted a step before the stall limit

**Found by** an independent test of the core.

**How it showed.** A disk that hung just as its copies were counted gave an abort after 10.6 s.

**Cause.** A machine that did not show its copies was given 5 s, whatever the reason.

**Fix.** Those count only from the last report of a stuck disk, which the stall limit deals with.
That was not enough: the original case passed once, and then gave the same abort. `_show` in commits/replication/copies.py also asks whose directory it is and what its identifier is, outside the timed disk, so a hang there was never reported.
Now all that the service does on its reading threads is timed, however it calls the disk.

**Test.** `test_a_disk_that_is_stuck_as_its_copies_are_counted_only_delays` in tests/simulation/test_stalls.py, and `test_a_hang_anywhere_in_showing_the_copies_counts_as_the_disks` in tests/commits/test_copies.py.

**Cost.** None.

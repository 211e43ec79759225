# A brief pause put off the abort for lost large packets

**How it showed.** The [independent check](../promise-checks.md) dropped the large packets to one machine, and then paused every worker
twice for under 4 s. In 3 of 20 tries, on both engines, the abort came after 10.7 to 11.0 s (P42).

**Cause.** [That fault](lost_large_packets_end_the_run.md) is declared once the mesh has delivered nothing for 6.5 s. A delivery was
dated at the sample that found it, so bytes that came just before a pause were dated at its end.

**Fix.** Received bytes take the kernel's date. It has none for acknowledged bytes, so after a pause the sender leaves them to the receiver.

**Test.** `test_data_that_came_just_before_a_pause_…` in `tests/rpc/test_links.py`.

**Cost.** None known. No system call was added, and no format changed.

**What failed.** The fix is partial. With the same seed, 1 of the 20 tries still took 10.9 s. We infer, but have not traced, that this
pause began in the middle of a step, so that other links really did deliver when it ended. While they do, an unanswered link looks like
one that an overload starves. `test_lost_data_aborts_in_time_although_…` in `tests/simulation/test_outages.py` shows that, and is
expected to fail. A shorter idle time for a link that has long been unanswered might cure it. It was not tried, because behind a deep
queue a resend may take 4 s, and that would risk false aborts.

# A standby that started after a change of batch size missed the stop

**Found by** an independent test of features together.

**How it showed.** It stayed for ever after Ctrl-C to the leader.

**Cause.** The sources' offsets were in the program's id, so it took the news of the end for another program's.

**Fix.** The id no longer depends on when a command starts, and [the end is in the log](k26_standby_that_is_starting_misses_the_stop.md).

**Test.** Those of that page.

**Cost.** None.

# A standby that was cut off as the run was stopped never ended (open)

**How it showed.** In the independent check's run 18, the leader got SIGTERM 2 s after the standby's machine was cut off. The leader and the other agents ended.
The standby took the lead, and a minute later it still said that it was waiting for machines. No commit was lost.

**Cause.** Only a message tells of a stop, or of an error that ends the run. The log shows a finished run, but a stopped one looks as if its leader had died.

**Fix.** None was tried. It needs a new kind of entry in the log, which only a standby that started before it obeys.

**Test.** `test_a_standby_that_is_cut_off_as_the_run_is_stopped_ends_too` in `tests/simulation/test_scripted_faults.py`, which is expected to fail.

# A standby that was cut off as the run was stopped never ended

**How it showed.** In the independent check's run 18, the leader got SIGTERM 2 s after the standby's machine was cut off. The leader and the other agents ended.
The standby took the lead, and a minute later it still said that it was waiting for machines. No commit was lost.

**Cause.** Only a message tells of a stop, or of an error that ends the run. The log shows a finished run, but a stopped one looks as if its leader had died.

**Fix.** One was built, in about 40 lines, and not kept. A leader with standbys that stops or fails began one more generation in the log, under a name that
means "ended", so the format stayed as it was. A standby looked for that before each claim and every 10 s, and obeyed it only if agents had told it of an earlier
generation. So a command that started later ignored it.

**What failed.** In the simulator it ended the standby in all of 64 schedules, where 12 end today. But it stopped a resume. The leader's command was stopped and
started again while the standby's machine, whose workers the mesh needs, was cut off. Today that run trains on when the cut heals. With the entry, the standby
left with its workers, and the run waited for a machine in all six cases. A standby cannot know that a command is about to start. It also still missed the end
if the log was full or away, and its outcome was not the leader's whole one. An earlier review had foreseen some of that:

- It cannot be complete. A run may end because its log is full or away, and then writes no entry. To the standby that is a dead leader, which it must replace.
- Every stopped run would end with an entry that is no commit, so damage to that one entry would refuse a resume, and earlier releases could not read the log.
- A requeued job can start [while its predecessor is still ending](requeued_job_fights_its_predecessor.md). A late entry must not end the new standby, and
  a mistake there would stop a good run.

The standby's own command was never told to stop. It says what it waits for, and ends at its own SIGTERM. In the simulator, with either kind of storage,
starting the other commands again resumed the run, and both coordinators ended with the last step committed.

**Test.** `test_a_standby_that_is_cut_off_as_the_run_is_stopped_ends_too` and `test_a_standby_that_is_still_starting_…` in `tests/simulation/test_scripted_faults.py`, which are expected to fail.

**A standby that is still starting.** One once ended 17.8 s after a stop, where its recorder waited 15. It had been planning for 53 s on starved cores, and ended rightly with 143 five seconds after that.
A standby whose tracing was held up on purpose did the same: its agent hears of the stop, and the command acts on that once it has compiled. No time is promised, and its own SIGTERM needs no such wait.
One that was started 6 s before the stop had not yet lent its workers. It heard nothing and resumed the run, as if it had been started afterwards. That is this bug, and the README's line now says so.

**Since then** [a run's end is in its log](k26_standby_that_is_starting_misses_the_stop.md), and both tests pass.

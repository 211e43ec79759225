# A replaced leader never ended

**How it showed.** In `deposed_leader_never_exits` the standby finished the run, and the first command still waited for agents a
minute later.

**Cause.** A leader that waits for machines writes nothing, so the log never told it that it had been replaced. Only standbys look
for the end of the run.

**Fix.** With standbys, a leader in GATHERING asks the log every 10 s whether it still leads. If not, it becomes a standby.

**Test.** `test_a_leader_that_was_replaced_while_it_waited_…` in `tests/simulation/test_phases.py`. The lasting schedules require
that every coordinator ends.

**Cost.** One read of the log every 10 s while the run waits.

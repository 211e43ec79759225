# A standby ended with 1 when the run ended while it compiled

**How it showed.** In an independent review, a standby on its own disk was slower to compile than the run was to finish. It waited
20 s for agents that had left, and then said that the last commit could not be verified.

**Cause.** It first looked for the last commit after compiling, and so took itself for a command that repeats a finished run.

**Fix.** A coordinator with standbys and etcd reads the log when it starts, and verifies only a commit that was there by then.

**Test.** `test_a_standby_on_its_own_disk_ends_well_if_the_run_ends_while_it_compiles`.

**Cost.** One more opening of the log; not measured. A standby that is started after the run has ended still ends with 1, because
it is a repeated command.

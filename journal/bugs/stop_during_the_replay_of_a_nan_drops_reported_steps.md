# A stop during the replay of a NaN dropped reported steps

**Found by** an independent test of the core.

**How it showed.** Step 40 had been reported, and step 14 was committed.

**Cause.** The replay is silent, and a stop committed wherever it had got to. Between the two generations it committed nothing.

**Fix.** [Every planned end](base_lost_at_a_change_of_shapes_loses_the_run.md) waits for the last reported step, and a stop lets the replay begin. If its machines are gone, or a batch is stuck for `--stall-limit`, the stop exits with 1 and says so.

**Test.** `test_the_steps_that_were_reported_before_a_nan_are_committed` and the next, in tests/simulation/test_planned_ends.py.

**Cost.** Such a stop can take as long as the interval between commits.

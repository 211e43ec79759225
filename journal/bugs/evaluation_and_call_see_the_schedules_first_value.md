# An evaluation saw a scheduled setting's first value

**Found by** an independent test.

**How it showed.** A temperature that was annealed through `param_groups` stayed at 4 in evaluations and in `run.call`, with exit code 0.

**Cause.** Only the step's batch carries the schedule's values.

**Fix.** Everywhere else those settings are tripwires, so such a function is refused before training, with the advice to use a buffer. A set's batches are made without knowing their step, so they cannot carry the values.

**Test.** `test_an_evaluation_that_reads_a_scheduled_setting_is_refused_before_training`.

**Cost.** An evaluation that only reports the rate is refused too.

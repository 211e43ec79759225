# After a restart of the coordinator, a spare without the data ended the run

**How it showed.** In `spare_without_data_ends_run_after_coordinator_restart` a machine and the coordinator were killed, and
`train` exited with 1.

**Cause.** The run waited only for machines that this coordinator had seen finish a step.

**Fix.** A step takes the whole mesh, so it is enough to know that there has been one. The leader tells all agents the latest
generation that finished a step, and they tell the next leader. That works even if only the spare survives. If every process has
restarted, the command is a new one, and its error is reported as such.

**Test.** `test_a_spare_without_the_data_does_not_end_the_run_…` in `tests/simulation/test_phases.py`.

**Cost.** `Status` and `Assignment` have a new field each.

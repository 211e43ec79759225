# An agent that was told to stop waited an hour for a save that was stuck

**How it showed.** The simulator's lasting faults found it (seed 6247). One machine's disk hung, there was no spare, and an agent got SIGTERM.

**Cause.** An agent leaves once its last step is saved, and only `--step-deadline` limited that wait.

**Fix.** It may leave once it has waited for the stall limit while a machine is stuck with no spare. A stop of the whole run still waited, until [it got a limit too](../late-leads.md#a-stop-that-waited-for-ever).

**Test.** `test_an_agent_that_is_told_to_stop_waits_for_a_stuck_…` in `tests/simulation/test_phases.py`.

**Cost.** The steps since the latest commit are run again.

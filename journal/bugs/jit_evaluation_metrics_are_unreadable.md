# An evaluation's metrics could not be read in several processes

**How it showed.** 512 metrics came back split between two processes, so reading them raised. Script:
`jit_evaluation_metrics_are_unreadable`.

**Cause.** Small results were replicated only for a function that also returns a state.

**Fix.** They are replicated for every function.

**Test.** `tests/api/test_jit_across_processes.py`, case `evaluation`.

**Cost.** At most one gather of 16,384 elements for each such result.

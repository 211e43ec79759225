# A fork's step 0 was evaluated from its own `init`

**Found by** an independent test of the clients.

**How it showed.** `eval --step 0` on a fork gave a metric of neither run.

**Cause.** With no commit of step 0, it always ran `init`.

**Fix.** It refuses a fork, and names the parent.

**Test.** `test_a_fork_has_no_step_0_to_evaluate` in `tests/inspecting/test_changing_runs.py`.

**Cost.** None.

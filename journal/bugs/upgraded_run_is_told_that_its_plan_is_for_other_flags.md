# An upgraded run was told that its plan is for other flags

**How it showed.** An independent test resumed a run of 0.3.0 with its own `--workers-per-machine`, and was advised to plan again.

**Cause.** The comparison of targets included the costs of work, which no flag sets and which had changed.

**Fix.** It leaves them out.

**Test.** `test_a_run_is_not_told_to_plan_again` in tests/runtime/test_new_shapes.py.

**Cost.** None.

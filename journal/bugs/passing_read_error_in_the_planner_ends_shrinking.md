# A passing error in the planner kept a run from ever shrinking

**Found by** an independent test of the core.

**How it showed.** `build` could not read a file for a few seconds. When a machine was lost later, the run waited for ever.

**Cause.** Every error was kept as that mesh's final refusal.

**Fix.** Only a plan that does not fit is final. Others are tried again every 30 s, in a new process, while the run lacks machines.

**Test.** `test_a_mesh_that_a_passing_error_left_…` in tests/runtime/test_smaller_plans.py.

**Cost.** None.

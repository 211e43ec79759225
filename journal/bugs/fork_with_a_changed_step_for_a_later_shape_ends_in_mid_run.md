# A fork with another step for a later shape ended in mid-run

**How it showed.** An independent test forked a run with a step that differs only for a later shape. The fork began, and exited with 1 when that shape came.

**Cause.** A fork may change its program, but kept its parent's records of later shapes.

**Fix.** A new fork compares them as it starts, and drops them if its step differs. Our first fix always dropped them. An independent test showed that a fork with its parent's flags could then plan a shape for another cap, and get other bits.

**Test.** `test_a_resume_refuses_a_step_that_has_changed_only` in tests/runtime/test_new_shapes.py.

**Cost.** A new fork traces the step once for each recorded shape.

# A fork with another step for a later shape ended in mid-run

**How it showed.** An independent test forked a run with a step that differs only for a later shape. The fork began, and exited with 1 when that shape came.

**Cause.** A fork may change its program, but kept its parent's records of later shapes.

**Fix.** A new fork begins with none.

**Test.** `test_a_resume_refuses_a_step_that_has_changed_only` in tests/runtime/test_new_shapes.py.

**Cost.** None.

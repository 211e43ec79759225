# A replay could not save an activation of a run with a schedule

**Found by** an independent test of the clients.

**How it showed.** `replay --save` exited with 2, and blamed the state.

**Cause.** A saved value is carried as a leaf, and all of a run's plans must have the same leaves.

**Fix.** Such leaves are exempt from that rule, and are never restored, since no step reads them.

**Test.** `test_values_are_saved_in_the_shapes_of_their_own_step` in `tests/inspecting/test_changing_runs.py`.

**Cost.** None.

# Raising the cap twice ended a run

**How it showed.** An independent test raised the cap for a later shape that did not fit, and later raised it again. The run ended at that shape, for another plan. Before plans were compared, it had changed its bits in silence.

**Cause.** A shape that did not fit the run's first cap was planned for whatever cap the command had.

**Fix.** Its record has the cap that it was planned for, and it is planned for that again.

**Test.** `test_a_resume_under_another_cap` in tests/runtime/test_new_shapes.py.

**Cost.** None.

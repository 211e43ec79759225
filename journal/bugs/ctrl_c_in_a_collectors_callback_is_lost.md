# Ctrl-C in a collector's callback was lost

**How it showed.** `test_ctrl_c_while_jaxlib_is_imported_does_not_crash` failed once in CI. The command printed "Exception ignored in" and went on.

**Cause.** The interrupt landed in JAX's callback of the garbage collector, where Python drops exceptions. Only `train` sent it again.

**Fix.** Every command does.

**Test.** `test_ctrl_c_in_a_collectors_callback` in tests/test_interrupts.py.

**Cost.** None.

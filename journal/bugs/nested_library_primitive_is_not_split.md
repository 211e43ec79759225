# A primitive that calls itself was not split

**How it showed.** In `nested_library_primitive_is_not_split.py`, a primitive built like Lineax's solver was refused above 1
MiB, and crashed below it.

**Cause.** Any nested use of a primitive was taken for endless recursion.

**Fix.** It counts as that only if the parameters are equal, or if the code is nothing but the primitive again.

**Test.** `test_a_primitive_that_calls_itself_with_other_parameters_is_split` in `tests/rules/test_fallbacks.py`, and the
test after it.

**Cost.** None.

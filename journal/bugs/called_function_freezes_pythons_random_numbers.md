# A called function freezes Python's random numbers

**Found by** an independent review of the design.

**How it showed.** Four calls drew 0.3391.

**Cause.** [As for an evaluation](evaluation_freezes_numpys_random_numbers.md).

**Fix.** The same.

**Test.** `test_a_called_function_may_not_draw_in_python` in `tests/torch/test_python_state.py`.

**Cost.** None for a step.

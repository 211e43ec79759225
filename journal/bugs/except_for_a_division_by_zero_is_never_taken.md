# An `except ZeroDivisionError` was never taken

**Found by** an independent test of the clients.

**How it showed.** `1 / count.item()` gave infinity where eager PyTorch took the handler, with exit code 0.

**Cause.** Arithmetic on a number that only the step knows raises nothing.

**Fix.** Inside a `try` or a `suppress` of the user's that would catch it, the step tests the divisor, and a zero ends the run. The same holds for `math`'s roots, logarithms and exponentials. Testing every division lost, since it would add a leaf to the state of every job that uses Adam.

**Test.** `test_an_error_that_the_step_would_catch_ends_the_run` in `tests/torch/test_python_state.py`.

**Cost.** One more leaf for such a job.

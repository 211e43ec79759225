# Python's division by zero did not end the run

**Found by** an independent test.

**How it showed.** `2 / count.item()` with a count of 0 went on with an infinity, and the step was committed.

**Cause.** The check was made only inside a `try` that could catch the error, as read from the source.

**Fix.** It is made for every division and every `math` function in the user's code and in libraries of models, and the reading of `try` is gone. NumPy's scalars only warn, so a number that has been through NumPy is exempt. A second test found that a kept one lost that mark, which copies and choices now pass on.

**Test.** `test_an_error_of_pythons_arithmetic_ends_the_run` and `test_a_kept_scalar_of_numpys_may_be_divided_by`.

**Cost.** A comparison of scalars, and a leaf under `checks/`, for which an older run needs `--allow-change state`.

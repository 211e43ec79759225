# `train` crashed for a user with no home directory

**How it showed.** With no `HOME` and no entry in the password database, `train` ended with a traceback. Script:
`no_home_directory_crashes_train`.

**Cause.** Finding the compile cache raised `RuntimeError`.

**Fix.** That is a miss, like any other error of the cache.

**Test.** `tests/runtime/test_output.py`: `test_a_user_with_no_home_directory_has_no_cache`.

**Cost.** Such a user compiles every time.

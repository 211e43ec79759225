# Ctrl-C while the command is imported prints a traceback

**How it showed.** In [a first user's trial](../first-user.md), in the command's first 0.1 s. From 0.2 s on it exited with 130 and printed none.

**Cause.** Python imports `meshcut.cli` and the subcommand's module before anything catches `KeyboardInterrupt`.

**Fix.** The entry point imports the rest inside a `try`. That leaves only Python's own start.

**Test.** `test_ctrl_c_while_the_command_is_imported_prints_no_traceback` in `tests/runtime/test_signals.py`.

**Cost.** None.

# SIGHUP ended `train` with no commit

**Found by** a test of odd input.

**How it showed.** Closing the terminal lost the steps since the last commit.

**Cause.** Only SIGINT and SIGTERM were handled, or kept from the children.

**Fix.** SIGHUP is a stop signal too, unless it is ignored or the program has a handler for it. With a standby it hands over, since the run used to outlive that machine's terminal.

**Test.** `test_a_closed_terminal_commits_unless_the_command_is_to_ignore_that` in tests/runtime/test_leaving.py.

**Cost.** None.

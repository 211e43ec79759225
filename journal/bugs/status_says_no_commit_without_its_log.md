# `status` said that a run had no commit when it could not read the log

**How it showed.** [A new user's trial](../first-user.md#a-third-user): once etcd was stopped, `meshcut status` of a finished run printed
`last commit  none`. The reason and exit code 1 followed, but the table looked like the loss of the run.

**Cause.** The table took an empty list of commits for an answer.

**Fix.** It says `unknown` if the log has a problem and shows no commit. `--json` is unchanged, and has `log_problem`.

**Test.** `test_status_does_not_say_that_there_is_no_commit_if_the_log_does_not_answer`, which failed before the fix.

**Cost.** None.

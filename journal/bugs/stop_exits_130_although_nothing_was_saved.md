# A stop exits with 130 although nothing was saved

**Found by.** An independent test of the launchers.

**How it showed.** Ctrl-C to `submit --hosts` on a full disk lost the reported steps, with the exit code of a good stop.

**Cause.** The code was fixed before the hosts had ended. Each of them only hands over, and cannot know that no other will go on.

**Fix.** Each coordinator keeps its last reported step and commit in a file in memory, which its host reports even if the command is killed. Once all have ended, `submit` exits with 1 if that step is not committed.

**Test.** `test_a_stop_that_cannot_save_fails_and_no_host_holds_a_name_that_a_stranger_could_take` in `tests/deploy/test_surroundings.py`.

**Cost.** One small write for each step, in a process that no step waits for.

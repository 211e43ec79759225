# A stop that lost reported steps exited as if it had committed them

**Found by** an independent test of the core, and left over from [the fix for it](stop_near_a_crash_drops_reported_steps.md).

**How it showed.** A stop could not replay the steps that a failure had undone, because a machine was missing or the coordinator that had reported them was dead. `train` still exited with 130 or 143, which mean "after a commit". In the second case it said nothing.

**Cause.** Only the coordinator compared the commit with the reported steps. It gave a note, and a successor did not know of those steps.

**Fix.** The command has seen the steps of every coordinator. If it got the signal and the run has ended, it compares the highest of them with the commit, and exits with 1. A command that leaves the run to another still exits with 143.

That alone failed the campaign's `dead-leader-disk` under load. A leader had reported step 205 and died, and its healthy successor was stopped at step 167, so the command exited with 1. The campaign was right that such a stop can succeed.
The command now sends the highest step that it has seen with the stop, and the successor runs up to that, as it does for its own steps. An independent check of the promises failed for the same cause, and its scenario passes with this.
An independent test of it found that a stop which reaches a coordinator before that leads still replays nothing. `test_a_stop_just_after_a_coordinators_death_commits_its_steps` is expected to fail.

**What lost.** An error in the coordinator's outcome would have reached the standby, which may have had no signal. Slurm's script would then take it for a failed run, and not queue the job again. It ignores the exit code of a node that had a signal.

**Test.** `test_a_stop_that_cannot_commit_a_reported_step_exits_with_1` and `test_a_stop_commits_the_steps_that_a_dead_coordinator_has_reported` in `tests/runtime/test_leaving.py`.

**Cost.** A stop soon after a change of leader lasts for that replay, and one that fails prints no result. Steps are unaffected.

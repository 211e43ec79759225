# A submission was refused for the room on the machine that submits

**How it showed.** Found by an independent test, before any release had it. `submit --hosts` asked for two whole states in `$TMPDIR`.

**Cause.** The new [check of the room](../room.md) was part of preparing a run, which a launcher rehearses in a folder that the run never uses.

**Fix.** The room is judged by the run itself and by `train --dry-run`, and by no launcher's trial.

**Test.** `test_a_launchers_trial_does_not_judge_the_room_of_the_machine_that_submits` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** Under Slurm, a run that lacks the room is refused only when its job starts.

# Surplus copies filled the disks, and the run never committed again

**How it showed.** Found by an independent test. A plain Ctrl-C and resume, a drain and return (`drain_fills_the_other_disks_and_the_run_never_commits_again`), or a machine that came back to other ranks (`returning_machine_keeps_old_copies_and_the_run_never_commits_again`) ended all commits on disks of the documented size.

**Cause.** Copies beyond `--copies` stayed until their commit was retired, and only a commit retires one. With slow saves, the next save's own shard also took the room of the first one's copy.

**Fix.** A disk that is short of room gives up its surplus copies once their holders have vouched for theirs, and saves are admitted only as far as every disk has room. See [the decision](../room.md).

**Test.** `test_the_copies_of_a_drain_make_way_and_leave_each_shard_its_own` and the drawn schedules in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py), [`tests/commits/test_room.py`](../../tests/commits/test_room.py), and the checker's `tight-disks`.

**Cost.** On a disk with room for under 20 saves, healing first waits for the surplus to go.

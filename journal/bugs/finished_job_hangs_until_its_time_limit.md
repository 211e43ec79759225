# A finished Slurm job kept its nodes if its command hung as it exited

**How it showed.** A job whose `atexit` handler never returns stayed `RUNNING` after its last commit.

**Cause.** A node waited for its command with no limit.

**Fix.** Every 15 minutes it looks whether the command has printed its result and the log has `--steps`. If so, and the command is
still there the next time, it is killed and counts as having ended well. `train` flushes its result for that.

**Test.** `the_command_hangs_as_it_exits` in `tests/runtime/test_slurm_faults.py`.

**Cost.** An exit handler that needs over 15 minutes may be cut short.

# A base that is lost at a change of shapes loses the run

**Found by** an independent check of the promises under faults.

**How it showed.** The file went just after the commit at a change of shapes. `train` exited with 1, and no commit could be read.

**Cause.** At a planned restart, healthy workers drop their state before the commit has been read back. Moves and growth look the same, and were not tried.

**Fix.** None was tried yet. The state, or the commit's open files, must be kept until the next generation has restored.

**Test.** `test_a_base_that_is_lost_at_a_change_of_shapes_costs_no_state` is expected to fail. It races the restore, so it is not strict.

**Cost.** None.

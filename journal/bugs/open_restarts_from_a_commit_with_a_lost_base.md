# A new function restarted the workers from a commit whose base was lost

**Found by** an independent attack on the fixes.

**How it showed.** After `run.commit()` and a first `run.call`, no commit could be read.

**Cause.** A step that is committed cannot be saved again whole.

**Fix.** The workers [leave a reserve](base_lost_at_a_change_of_shapes_loses_the_run.md). The next commit is then whole.
The script still fails, since it takes no further step: its call succeeds and a resume goes on, but nothing can be exported until that next commit.

**Test.** `test_a_new_function_keeps_the_state_although_a_base_is_lost` in tests/runtime/test_leaving.py.

**Cost.** The state is written once more for such a function, and deleted again.

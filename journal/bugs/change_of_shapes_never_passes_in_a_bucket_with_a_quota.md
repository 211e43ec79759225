# A change of shapes waited for ever in a bucket with a quota

**Found by** an independent attack on the fixes.

**How it showed.** The bucket had room for the frozen weights only once, and the save was tried without end.

**Cause.** [The whole save](base_lost_at_a_change_of_shapes_loses_the_run.md) fell back on its bases only in a directory, since a first upload may land late.

**Fix.** The first had the second try write a spare copy. Now there is no whole save. The ordinary commit comes first, and a reserve that finds no room holds nothing up.

**Test.** `test_a_drain_needs_no_room_while_the_commit_is_whole` in tests/simulation/test_planned_ends.py, and `test_a_restart_needs_no_room_for_reserves` in tests/runtime/test_confirming.py.

**Cost.** None.

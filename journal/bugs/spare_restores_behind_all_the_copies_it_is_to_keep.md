# A spare's first step waited for all the copies that it was to keep

**How it showed.** Found by an independent test. The first step came when the spare had received three shards or more for each that it needed.

**Cause.** Healing and a drain's hand-over began with the generation, and shared the spare's link with its workers.

**Fix.** [Both wait for the first step](../moves.md#a-restore-comes-first), and the worker stores the shard that it has read.

**Test.** `test_no_other_copy_is_made_until_the_spare_has_run_a_step` in [`tests/simulation/test_moves.py`](../../tests/simulation/test_moves.py).

**Cost.** The kept commits get their lost copy, and a drained machine begins its hand-over, later by the restore and one step. All is done as soon as before, since the link is busy either way.

# A stop waited for two saves, and outlasted its warning

**How it showed.** Found by an independent test. With a save of 30 s under way and a warning of 45 s, a Job that was deleted committed 200 of 213 reported steps.

**Cause.** The stop's save queued behind the periodic one.

**Fix.** A stop, a hand-over and a drain call off the earlier saves if saves take over 2 s, except those that a flag or a rescue needs.

**Test.** `test_whoever_leaves_waits_for_one_slow_save_and_not_for_two` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** If the warning is shorter than one save, the earlier save might have made it, and now does not.

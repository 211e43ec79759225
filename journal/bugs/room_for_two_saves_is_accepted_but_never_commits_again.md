# A run with room for two saves was accepted, and never made a third commit

**How it showed.** Found by an independent test. With default flags and room for 2.5 saves, every save after the second failed. A stop then lost all steps since.

**Cause.** The start asked for two saves, and the default kept two commits whatever happened. The check ignored `--keep`, one machine, and local disks.

**Fix.** By default all commits but the latest make way, and so do those beyond a smaller `--keep`. A new run that lacks the room for a save beside the commits that must stay is refused. One that comes to that later says so in a `waiting` event.

**Test.** `test_slow_saves_take_the_room_in_turn_and_none_fails` and `test_a_run_that_can_commit_no_more_says_so_once_and_keeps_what_its_flag_asks_for` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py), and the refusals in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** On such a disk the run has a single commit while it saves, and each commit takes two entries in the log.

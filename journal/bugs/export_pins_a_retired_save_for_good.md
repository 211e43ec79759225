# A save that an export had pinned kept its room for good

**How it showed.** Found by an independent test. On local disks with room for N + 1 saves, one export outlasted its commit, and the run never committed again.

**Cause.** Agents collected garbage only when the log changed, and with no room it never did.

**Fix.** A disk that is short of room collects again, as it does after every save that fails.

**Test.** `test_a_save_that_a_reader_had_pinned_makes_way_with_no_further_commit` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** One more listing for each commit on such a disk.

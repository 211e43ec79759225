# A recovery waited for the upload of an aborted save

**How it showed.** Found by an independent test. The first step came over 30 s after a kill, when a surviving worker had sent all of a save that could never be committed.

**Cause.** A write could not be left, and the restore needs its buffer.

**Fix.** Writes and copies end at their next part. In a bucket 64 MB are on their way at once, so their connections are cut as well. Only leaving them took 14 s, since they still filled the link; with the cut it takes 5 s.

**Test.** `test_a_recovery_does_not_wait_for_an_aborted_save` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py), `test_a_write_a_restore_and_a_copy_can_each_be_left` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py), and one for uploads in `tests/cloud/test_late_requests.py`.

**Cost.** A reserve's upload is still waited for, since one that was left could land on a later one.

# A worker could not leave a slow restore, and its machine was blamed

**How it showed.** Found by an independent test. After a second fault during a restore of 35 s, a healthy spare was replaced as not ready, or its worker was killed as hung.

**Cause.** A read could not be left, so the worker did not become idle.

**Fix.** Reads from disks, other machines and buckets end at their next part after an abort.

**Test.** `test_a_restore_is_left_at_an_abort` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py), and `test_a_write_a_restore_and_a_copy_can_each_be_left` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** A large read of a file is made in calls of 8 MiB. The next generation begins its restore again.

# A full disk aborted the step by way of the copy of the log

**How it showed.** Found by an independent test. If the shards still fitted and the copy's next page did not, every worker aborted.

**Cause.** The commit had landed in etcd by then, and a machine that cannot confirm it counts as faulty.

**Fix.** A local disk takes a shard only while it has a reserve of 64 KiB, which it frees when the copy of the log needs room. So the next save fails, before its commit.

**Test.** `test_a_local_disk_keeps_room_for_its_copy_of_the_log` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** That room, and three system calls for each shard. Another program could take the room in the moment after it is freed.

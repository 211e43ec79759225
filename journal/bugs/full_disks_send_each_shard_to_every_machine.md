# On full disks each shard was sent to every machine in turn

**How it showed.** Found by an independent test. With room for a machine's own shard but not for its partner's, a save on 8 machines sent 7 shards for each one, and no event came meanwhile.

**Cause.** A receiver learnt that its disk was full only by filling it. The sender then tried the whole ring, and the leader waited for every machine although one had failed.

**Fix.** A file takes its blocks before its first byte is sent. Only three stand-ins are asked, and a save is called off everywhere at its first failure.

**Test.** `test_a_full_disk_refuses_a_copy_before_it_is_sent` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py), and `test_a_save_is_called_off_at_its_first_failure` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** One system call for each file. A file system without `fallocate` still finds out by writing.

# A reserve on local disks had one copy, and a drain did not hand it over

**Found by** an independent test of the fixes to storage.

**How it showed.** Both copies of a base were lost, and `commit()` wrote a reserve and returned. The loss of one more disk then took the commit, although a drain would have called that disk no longer needed.

**Cause.** Copying, healing and the hand-over all go by the shards that the log lists, and it lists no reserves.

**Fix.** Whoever has a reserve on its disk gets it its copies, with the request that a hand-over uses.

- A worker confirms a commit only once the reserves on its disk are in `--copies` failure domains. Otherwise the confirmation fails as a save would, and is tried again. A reserve that is itself damaged holds nothing up.
- When a generation begins, each machine does the same for all kept commits. Saves do not fail for that, since the next commit needs no reserve.
- A machine that leaves hands its reserves over with its shards, and otherwise says that its disk must be kept.

That at first made a stop exit with 1 if it wrote a reserve, as an independent test of the fix showed. The step was committed, so the machines had begun to hand over, and refused the copy.
A working machine now hears of its heirs only once the commit is confirmed, so it also lists its reserves after they are written (`test_a_stop_of_all_machines_gives_a_new_reserve_its_copies_before_they_hand_over`).

Having the machine that misses a shard fetch the reserves was rejected. They may be of another mesh, so it would have to read every label on every machine.

**Test.** `test_a_commit_that_was_mended_outlasts_the_loss_of_a_disk` in tests/runtime/test_confirming.py, with real agents. `test_a_reserve_gets_as_many_copies_as_the_shard_had` and the two tests after it in tests/commits/test_copies.py.

**Cost.** On local disks, one listing of a folder for each confirmation, and for each kept commit when a generation begins or a machine leaves. No step waits for it.

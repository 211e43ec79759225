# An interrupted batch of an open run was made again

**Found by** an independent test of the fixes to the feed.

**How it showed.** After Ctrl-C during a read, the step trained on the shard before.

**Cause.** The batch ran on the thread that gets signals, and the step is owed all the same.

**Fix.** It has a thread of its own, as in 1bebcaf0, and the owed step takes its result.

**Test.** `test_a_batch_that_ctrl_c_interrupts_is_finished_and_not_made_again`.

**Cost.** Two switches of thread for each `run.step()`.

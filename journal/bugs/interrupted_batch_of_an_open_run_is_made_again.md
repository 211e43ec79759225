# An interrupted batch of an open run was made again

**Found by** an independent test of the fixes to the feed.

**How it showed.** After Ctrl-C during a read, the step trained on the shard before.

**Cause.** The batch ran on the thread that gets signals, and the step is owed all the same.

**Fix.** Ctrl-C waits for the batch, and the owed step takes its result. A second Ctrl-C, or SIGTERM, interrupts the batch. No step is then owed, and the next step with that function is refused once.

**Failed attempts.** A thread of its own for the batch [lacked the caller's settings and locks](open_run_makes_its_batches_on_another_thread.md). Interrupting it 2 s after the first Ctrl-C [trained a stale shard](ctrl_c_in_a_slow_batch_trains_a_stale_shard.md).

**Test.** `test_a_batch_that_ctrl_c_interrupts_is_finished_and_not_made_again`.

**Cost.** Two changes of a signal's handler for each `run.step()`.

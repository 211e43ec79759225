# A change of size hung on a batch that waited for its shard

**Found by** an independent test of the fixes to the feed.

**How it showed.** A fork of two steps never began.

**Cause.** The search for an epoch went beyond `--steps`, with no deadline.

**Fix.** It stops at `--steps`, plus as many calls as the source was moved ahead. A job file's far batch is interrupted after 10 s.

**Test.** `test_a_command_gives_up_a_far_batch_that_waits_for_its_data`.

**Cost.** None on the step's path.

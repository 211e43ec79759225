# An older copy that decayed was found only when it was read

**How it showed.** `test_an_older_copy_that_decays_with_no_change_to_its_times_is_repaired` was expected to fail. If the other copy was then lost, so was the commit.

**Cause.** Healing trusts a file whose inode, size and change time are as they were when it was last read.

**Fix.** Each agent scrubs: it drops each stored shard from the page cache, and reads it against the commit's checksum. A bad one counts as changed, so it is
fetched again before the next commit. The scrub reads for 2% of the time, and rests 10 s between passes.

**Test.** The same test, with decay in a header too. It used to ask one call of `heal` to find the decay, which would read the whole history in every recovery, and
that is what [once lost commits](long_history_stops_training_after_a_lost_machine.md). It now waits for the scrub, and checks the same bytes.

**Cost.** 2% of a disk's time and at most as much of a core; not measured. A pass takes 50 times as long as reading the machine's copies. Until the pass reaches it,
a decayed copy is one of the `--copies` − 1 that may be lost. Nothing scrubs a run that has ended.

# Two restorations took the same jump, and a killed one left no floor

**Found by** an independent test.

**How it showed.** These were two leads. A restoration from a copy that had missed an earlier one chose the same index and generation. One that was killed before its last write left a log that passed for whole.

**Cause.** The jump came from the longest copy alone, and etcd's floor was raised last.

**Fix.** The jump follows every seal, note and floor that is known, and is ten million if the user does without machines. The generation follows the clock. The floor rises first, so a half-written log is damaged to every reader.

**Test.** `test_two_restorations_that_know_nothing_of_each_other` and `test_a_restoration_that_is_killed`.

**Cost.** An index has nine digits, which is enough for 499 restorations, or 99 that name a step.

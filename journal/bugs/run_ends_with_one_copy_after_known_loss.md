# A run ended well with one copy, long after it had seen a holder die

**How it showed.** `run_ends_with_one_copy_after_known_loss.py`: the last commit waited for etcd, a holder died, and the commit
was written when etcd returned.

**Cause.** A queued commit outlived its generation's failure, and its recount took a refused connection for a copy.

**Fix.** `check_copies` waits until the log answers, then counts, and drops the commit if its generation has failed. A write that
was already on its way cannot be recalled. If it lands after the failure, the leader neither reports it nor ends the run until
every machine is healed.

**Test.** `test_a_commit_is_not_reported_while_a_holder_that_was_lost_after_its_sync_is_away`, with an outage of etcd and with a
slow write.

**Cost.** One more read of etcd for each commit, not measured. On local disks, a save that was complete but not yet being
committed when a worker crashed is now computed again.

# A resumed open run hung on a lock that its observer shared

**Found by** reading the code, in a search for [the same mistake](open_run_hangs_on_a_lock_that_an_observer_shares.md) elsewhere.

**How it showed.** After a resume, `with lock: run.step()` never returned. 1bebcaf0 did not hang.

**Cause.** The step waited for a batch of the audit, which waited for the observer, which waited for the lock.

**Fix.** Under `open`, the audit's batches pass such an observer as the loop's own do.

**Test.** `test_a_loop_that_shares_a_lock_with_its_observer_can_resume`.

**Cost.** None.

# A run of 0.2.0 could not be exported once etcd was lost

**Found by** an independent test.

**How it showed.** 0.2.0 exported it by its receipt, and 0.3.0 could not.

**Cause.** The reader of receipts had been deleted, and copies of the log come only with a resume.

**Fix.** A receipt is read as a log of one commit, which can be exported or forked. Another machine may have led since, so on several machines they must answer, or the step must be named.

**Test.** `test_a_run_of_0_2_0_is_exported_and_forked_by_its_receipts`.

**Cost.** None.

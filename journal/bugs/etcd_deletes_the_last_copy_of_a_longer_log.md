# A member deletes the only copy of another history

**How it showed.** In `etcd_deletes_the_last_copy_of_a_longer_log`, a member with 43 entries joined a newly founded cluster with
12, and deleted its data.

**Cause.** Logs were compared by term and then by length. A cluster that is founded again has the same ID, and soon exceeds both.

**Fix.** Data is deleted only if it can be read to its end, and each of its entries is in the other log at the same position. The
data of an unfinished rejoin, which used to be deleted unseen, follows the same rule.

**Test.** `test_the_only_copy_of_another_history_is_kept_although_the_new_log_is_longer` in
`tests/commits/test_etcd_recovery.py`.

**Cost.** Both logs are read once after a rejoin; not measured. A damaged log, or one that ends in a proposal that was never
committed, now stays in `kept-TIME/` too.

# A member that had never run helped to found a second cluster

**How it showed.** In an independent review, two members of three founded a cluster and a run committed. One lost its disk, and it
and the third were started with `--new` while the first was paused. They founded a cluster with the same ID and an empty log, and
afterwards the members answered with different logs.

**Cause.** Only a waiting member could object to a founding. One whose etcd was running without a majority was taken for absent.

**Fix.** A founder holds back for every member that it has once found listening, until that one shows that it has no data. That alone
would wait for ever, since two empty disks forbid a rebuild. So a member that has never logged its attributes, and so has never run,
no longer counts as a lost disk, and the member with the log rebuilds the cluster.

**Test.** `test_new_founds_nothing_once_a_member_has_been_found_running` and `test_a_member_that_has_never_run_is_no_lost_disk`.
The test of two lost disks now first waits until the third's log shows that both have run.

**Cost.** Anything else that listens on a member's port holds up the founding.

**What failed.** If the member with the log is down or unreachable throughout, the other two see just what two members see at a first
start, so no rule can tell them apart. Only demanding every member would close that, and clusters have always been founded with a
majority. `test_new_founds_nothing_while_the_only_member_with_data_is_down` is expected to fail.

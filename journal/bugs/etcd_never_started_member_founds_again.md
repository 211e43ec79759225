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
start, so no rule of theirs can tell the two apart.

**Second fix.** So nothing is committed in that state. The first entry of a cluster's first run waits until every member has run (`EtcdLog.await_founding`).
From then on a founding needs a majority of lost disks. Two members still found a cluster, and a lab's own etcd is not held to this.

**Second test.** `test_new_founds_nothing_while_the_only_member_with_data_is_down` was expected to fail, and asked for what cannot be had: that two empty members
do not found. It now checks that there is no commit to lose, and that the same faults lose none once the third has run.
`test_a_cluster_that_was_rebuilt_before_its_first_run_waits_for_every_member_too` covers a rebuild. The two tests above now make their commit as an earlier version would.

**Second cost.** A new cluster is of no use until all its members have been started once. A run's first entry takes one or two more requests.
A cluster that got runs from an earlier version while a member had never run stays exposed until that member is started.

**Third fix.** An independent review found that such a cluster also took new runs and commits, since any entry was taken to show that all members had run.
`train` now waits for a founder that has never run, whatever the cluster holds. A member that is down or rejoining holds up nothing. It costs one more request when a command starts.
The test is `test_a_cluster_with_an_earlier_versions_runs_waits_for_a_member_that_has_never_run`.

**Still open.** The earlier version's commits stay exposed until that member is started, and `test_new_founds_nothing_while_the_only_member_with_an_earlier_versions_commit_is_down` is expected to fail.
Nothing can be written to a member that has never run, so only a founding that needs every member would close it. That was weighed and not built:
`etcd_deletes_the_last_copy_of_a_longer_log.py` relies on two members founding a cluster, as the documents promise. The displaced log is kept in `kept-TIME/`, and no shard is deleted.

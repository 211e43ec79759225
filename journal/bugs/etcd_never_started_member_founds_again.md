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

**Fourth fix.** The earlier version's commits could still be displaced. A second founding cannot be prevented, but it can be undone, since it takes no run until the member that it left out has joined.
That member now does not join a cluster that has no runs and in which it has never run, if its own log has runs. Waiting members tell each other whether their log has runs, or is of a founding
that is not complete. A member of the second kind stops when it hears of one of the first. Both clusters have the same ID, so Raft must never see both logs: every member waits, and the best log with runs rebuilds the cluster.
Meanwhile `train` waits for the missing member. A machine that has seen the longer log deletes nothing by the empty one ([as before](shorter_log_goes_back_silently.md)).

**Fourth test.** `test_a_second_founding_gives_way_to_the_only_member_with_a_commit` replaces the expected failure, which asked that two empty members do not found. It has the same faults,
and asks that every member ends up with the commit. `test_no_log_of_a_second_founding_meets_the_first_in_raft` checks the decision. `test_the_only_copy_of_another_history_is_kept_although_the_new_log_is_longer`
now puts a run into the second cluster, which would otherwise give way. Its assertion is the same.

**Fourth cost.** Two optional fields in what waiting members tell each other. To found a cluster anew on purpose, every member's directory must be emptied.
If a `train` of an earlier version writes to the second cluster, or one that is running does after two disks were lost, both clusters have runs. The first log then goes to `kept-TIME/`, as before.

# Two members of etcd took turns at starting, and never met

**How it showed.** An independent attack kept one of three members down while the cluster got its first run. Then all were stopped, and a second lost its disk. After the restart
both of the others said "etcd has ended, and is started again" ten times, and there was no majority in 120 s. No commit was lost.

**Cause.** It came with [the second fix for earlier clusters](etcd_disk_of_an_earlier_cluster_outvotes_commits.md). A member that finds one with no run and an empty one stops, so that the cluster can be rebuilt.
But while either etcd ran, the other member heard only the empty one, which let it start. Each was thus running whenever the other waited.

**Fix.** A log with no run starts only once every member has been heard. It is then still waiting when the member with runs has stopped, and that one rebuilds the cluster.

**Test.** `test_a_member_that_missed_every_run_starts_only_once_it_has_heard_all`. The case was also run again on real processes, in four orders of return.

**Cost.** Such a member may wait a few seconds for the approval of one that is running. Every member had to be up already.

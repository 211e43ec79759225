# A full etcd committed nothing more

**Found by** a review of the known limits.

**How it showed.** At its quota of 8 GiB, a run could go on only in a new cluster, from step 0.

**Cause.** `meshcut etcd` set that quota, and etcd keeps its alarm for good.

**Fix.** It sets none, and a member that starts clears the alarm. A lab's own etcd has its operator's quota, which is not ours to change. The message says how to raise it.

**Test.** `test_a_cluster_that_filled_an_earlier_releases_quota_takes_commits_again` in `tests/commits/test_etcd.py`, with a quota of 1 MiB. No database of 8 GiB was tried.

**Cost.** None.

# A minute without etcd, or with a full disk, ended the run

**How it showed.** `minute_without_etcd_ends_run`. The review suspected the same of a crash while the shared disk is full. That was
true: the next generation could not be logged, and `train` ended with 1 after a minute.

**Cause.** A coordinator with no standby gave any failure of the log 60 s.

**Fix.** It waits with no limit, and says so. The minute remains for two cases that the documents end with code 1: a directory that is
no longer the run's, and a shared disk that has just refused the last step.

**Test.** The last three in tests/simulation/test_outages.py, and the checker's `long-etcd-outage`.

**Cost.** A run whose etcd never returns keeps its machines until it is stopped, as one that lacks a machine does.

# A member that lost its disk founds the cluster again

**How it showed.** In `etcd_new_flag_outlives_the_disk`, a member that had been started with `--new` lost its disk, voted with an
empty log, and a commit was lost.

**Cause.** It founded whenever its directory was empty and nobody objected, so silence counted as consent. Dropping the flag after
the first start is not enough, since a supervisor runs the same command line again.

**Fix.** A member founds only together with a majority that say that they too are new and empty, which a minority of lost disks
can never be. A greeting counts for both sides, because the first to start etcd stops answering. The flag is dropped once etcd has
been started. The special case for a founder that starts late is gone: it rejoins like any other member.

**Test.** `test_new_founds_nothing_when_the_others_are_silent` and
`test_a_member_that_has_run_is_no_founder_when_its_disk_is_lost` in `tests/commits/test_etcd_recovery.py`.

**Cost.** Waiting members have one more request. [Another entry](etcd_never_started_member_founds_again.md) covers a member
that has never been started.

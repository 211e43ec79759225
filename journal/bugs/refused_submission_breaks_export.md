# A refused submission breaks the export

**Found by.** An independent test of the launchers.

**How it showed.** After a submission with too few hosts had exited with 2, `export` called an intact commit damaged.

**Cause.** The note, with its list of hosts, was replaced before the checks.

**Fix.** It is written after them. It keeps the earlier hosts until the new ones have committed, which they do only after copying all kept commits. While a host is silent, a missing shard is called unreachable.

**Test.** `test_a_run_on_local_disks_is_found_by_what_the_hosts_hold` in `tests/deploy/test_run_identity.py`.

**Cost.** None.

# A submission from another machine starts the run over

**Found by.** An independent test of the launchers.

**How it showed.** With no note and three new hosts first in the list, those founded a second etcd and trained from step 1.

**Cause.** The members of etcd came from the note, or else from the order of the list.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md). The members are the voters of the best Raft log that any listed host has (`deploy/ssh/placement.py`). That also keeps an old note from reviving two replaced members as a majority.

**Test.** `test_a_run_on_local_disks_is_found_by_what_the_hosts_hold` in `tests/deploy/test_run_identity.py`.

**Cost.** The survey reads each member's write-ahead log.

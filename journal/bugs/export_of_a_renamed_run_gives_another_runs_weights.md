# The export of a renamed run gives another run's weights

**Found by.** An independent test of the launchers.

**How it showed.** A run was renamed everywhere, and another trained under its old name. The first one's export had the second's weights.

**Cause.** The note was followed to the path and the secret that were written in it.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md). The hosts are asked about both paths, and the one that holds the id is used. The secret is looked for beside the note.

**Test.** `test_a_run_on_local_disks_is_found_by_what_the_hosts_hold` in `tests/deploy/test_run_identity.py`.

**Cost.** None.

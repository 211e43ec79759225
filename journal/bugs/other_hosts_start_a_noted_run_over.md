# Other hosts start a noted run over

**Found by.** An independent test of the launchers.

**How it showed.** `--hosts a` and then `--hosts b` trained from step 1, and replaced the note that led to a.

**Cause.** A note counted only if it had members of etcd.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md).

**Test.** `test_neither_other_hosts_nor_a_local_command_start_a_noted_run_over` in `tests/deploy/test_run_identity.py`.

**Cost.** None.

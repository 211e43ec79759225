# A slow reboot of two hosts ends the command

**Found by.** An independent test of the launchers.

**How it showed.** One host was back five minutes before the others, and `submit` exited with 1.

**Cause.** A restarted `train` waited only that long for etcd, in case its address was wrong.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md). A coordinator that has been told its run waits for it with no limit.

**Test.** `test_a_submitted_coordinator_waits_for_its_log_with_no_limit` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

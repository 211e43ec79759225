# An export gives the local trial in place of the submitted run

**Found by.** An independent test of the launchers.

**How it showed.** After `train` and `submit --hosts` with one path, `export` gave the trial's step 5, and not the hosts' step 20.

**Cause.** A local log hid the note, and neither command looked for the other's run.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md). Each command refuses the other's directory. In one that has both already, `status` and `export` refuse and say how to part them.

**Test.** `test_a_run_on_this_machine_is_not_started_over_on_hosts_that_do_not_see_it` in `tests/deploy/test_run_identity.py`.

**Cost.** None.

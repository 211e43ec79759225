# Two guests on one drive count as two failure domains

**Found by.** A reading of the known limits, and an independent test of commits.

**How it showed.** Two agents with host names of their own committed both copies to one file system, with no word.

**Cause.** The default domain was the host name alone.

**Fix.** An agent that declares no domain also gives its kernel's boot id and its device, and the leader joins hosts that share those. A declared domain is believed. `submit --hosts` joins them from its survey.
If all listed hosts are on one drive, no placement is better and no host can arrive, so it warns and keeps a copy in two hosts' directories. Virtual machines have kernels of their own, and cannot see that they share a drive.

**Test.** `test_guests_on_one_drive_are_one_domain_unless_they_declare_their_own` in `tests/deploy/test_placement.py`.

**Cost.** Containers on one drive that are started by hand now wait, until they are given domains or `--rehearsal`.

# `train --etcd` crashed on a full disk

**How it showed.** `full_disk_crashes_resume_on_local_disks`.

**Cause.** It rewrote `etcd.json` at every start, and did not catch the error.

**Fix.** The file only saves later commands a flag, so a disk that refuses it is ignored, as on an agent's machine.

**Test.** `test_a_command_whose_log_is_in_etcd_needs_no_room_on_its_own_disk`.

**Cost.** None.

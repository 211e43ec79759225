# A host with a new address cannot resume

**Found by.** An independent test of the launchers.

**How it showed.** After one of etcd's hosts had rebooted with another address, `submit` exited with 1.

**Cause.** Its member kept the address in the note.

**Fix.** Addresses come from the survey. One member that has moved rejoins, and several move together if all three disks are there.

**Test.** `test_a_member_follows_its_hosts_address_and_leaves_a_port_that_is_taken` in `tests/deploy/test_placement.py`.

**Cost.** None.

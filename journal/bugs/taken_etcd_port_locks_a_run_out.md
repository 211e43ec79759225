# A taken port locks a run out

**Found by.** An independent test of the launchers.

**How it showed.** Anything that listened on the run's etcd port on one host blocked `export` and `submit`.

**Cause.** The port was a checksum of the path, and never changed.

**Fix.** A new run draws a port that the hosts report free. A member whose port is taken gets the next free one, and rejoins, or the cluster moves. A member that holds the old address's data no longer takes a listener there for its predecessor.

The first attempt moved only the members that had to. With two of them, the third could start alone before they had seen its disk, and the cluster never formed. So if two move, all three do.

**Test.** `test_members_of_etcd_move_when_their_ports_are_taken_and_the_note_has_no_secret` in `tests/deploy/test_surroundings.py`.

**Cost.** None.

# A lab's etcd with an open peer port is accepted

**Found by.** A reading of the known limits.

**How it showed.** An etcd that demanded certificates of its clients, but not of its peers, was used with no word.

**Cause.** Only the client port was checked.

**Fix.** Each command asks for the members' peer URLs, and calls each with no certificate. It refuses if that very cluster answers. The first attempt also refused a lone member whose peer port is on loopback. That is etcd's default, and an earlier
reproduction relies on it, so it now gets a warning and stays an open bug. That holds only for plain HTTP. Meshcut cannot close the port of a server that is not its own, and to refuse it would refuse every etcd that keeps the default. The refusal was tried a second time. It again ended an ordinary run, on an etcd with TLS and client certificates, and was undone.

**Test.** `test_a_labs_etcd_with_an_open_peer_port_is_refused` in `tests/deploy/test_surroundings.py`.

**Cost.** One more request and one handshake for each member, as a command starts. A peer port behind a firewall that drops packets costs 2 s.

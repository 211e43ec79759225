# Idle connections keep new clients out of etcd

**How it showed.** In an independent review, a stranger held 21,000 silent connections to each member of `meshcut etcd`. Each used up its 20,000 descriptors and grew from 33 to 260 MB, and `meshcut status` found no member. The run that was already connected went on committing.

**Cause.** etcd 3.4 has no limit on a TLS handshake's time, nor on how many are waiting.

**Fix.** With TLS the supervisor holds both ports (`etcd/proxy.py`). It uses the server of Meshcut's other ports, which gives a handshake ten seconds
and drops the oldest of too many. Proven connections go on to etcd, which listens only on Unix sockets in a directory of mode 700.

**Test.** `test_idle_connections_do_not_keep_the_owner_out_of_etcd`, on both ports, and with half a TLS record.

**Cost.** Every request and Raft message passes through a Python thread; not measured. A member needs a temporary directory, and is out of reach
while its supervisor is paused. The protocol on the ports is the same.
With 12,000 silent connections to a trial cluster's six ports, etcd itself did not grow, and the supervisor grew from 85 to 578 MB, mostly by the buffers of the handshakes that may wait.
A new client waited until the supervisor had worked through that burst, which took it about 7 s of processor time. [That has since been fixed](silent_connections_delay_new_clients.md).

**What failed.** etcd 3.4 has no flag for this. `TCP_DEFER_ACCEPT` would stop only callers that send nothing at all, and a port on loopback
behind the proxy would still be open to the machine's other users. Neither was built.

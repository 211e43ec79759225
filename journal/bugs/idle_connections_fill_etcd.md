# Idle connections keep new clients out of etcd (open)

**How it showed.** In an independent review, a stranger held 21,000 silent connections to each member of `meshcut etcd`. Each used up its 20,000 descriptors and grew from 33 to 260 MB, and `meshcut status` found no member. The run that was already connected went on committing.

**Cause.** etcd 3.4 has no limit on a TLS handshake's time, nor on how many are waiting.

**Fix.** None yet, and none was tried. The supervisor would have to own both ports and relay proven connections to a private socket.

**Test.** `test_idle_connections_do_not_keep_the_owner_out_of_etcd`, which is expected to fail.

**Cost.** None.

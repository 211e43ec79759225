# A flood of TLS handshakes kept new clients out, long after it had ended

**How it showed.** An independent review sent real ClientHellos to `meshcut etcd`, and no new client got through for 44 s after it had stopped. The server of coordinators and agents did the same.

**Cause.** Every ClientHello got a handshake, which costs the server far more than the sender. An honest client waited behind thousands in the kernel's queue, and timed out.
And each failed handshake left 256 KiB in a reference cycle, until the next full collection.

**Fix.** Clients offer a priority token, derived from the secret, as an ALPN protocol. The server peeks at a connection's first bytes. While over 16 connections are queued, it closes
all but one in 256 of those without the token, and it pushes out handshakes without the token first. The cycles are broken at once. Under a flood from two processes,
every new client of a coordinator's kind of port and of a trial cluster then got through, and the first server's memory stayed level.

**Test.** `test_a_flood_of_handshakes_is_shed_and_a_real_peer_in_its_midst_is_not`, `test_a_failed_handshakes_buffers_are_freed_at_once`
and `test_the_owner_gets_through_to_etcd_while_all_other_handshakes_are_shed`.

**Cost.** Two peeks for each connection; not measured. The token is optional, so versions can be mixed. While connections are queued, a client without it must try again: an earlier version,
`etcdctl`, or a member of etcd that calls another. The token travels in the clear. Whoever learns it can flood as before, and do nothing more.

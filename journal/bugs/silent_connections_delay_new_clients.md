# Silent connections kept new clients of etcd waiting

**How it showed.** In an independent review, one process opened silent connections to a trial cluster's six ports for 20 s. The supervisor reached 420 MB,
and a new client failed or waited for 12 s. Clients that were connected went on.

**Cause.** Every accepted connection was given a TLS handshake at once, with a buffer of 256 KiB. That was slower than connecting, so the kernel's queue stayed full.

**Fix.** A connection is only a socket until it has sent something (`rpc/server.py`). When too many wait, the oldest of the commoner kind goes, so silent ones push
out no handshake while those are under half. This holds for the ports of coordinators and agents too. Under the same flood the supervisor stayed at 92 MB, and every new client was served at its first try.

**Test.** `test_silent_strangers_are_given_no_handshake_and_push_none_out`.

**Cost.** One more turn of the event loop for each connection; not measured.

**What failed.** A flood that began real handshakes still kept new clients out. [That has since been fixed](flood_of_handshakes_blocks_new_clients.md).

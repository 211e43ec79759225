# Before Linux 6.15, a full window hid a cut

**Found by** an inventory of the journal.

**How it showed.** A link that waited for room in its peer's window was never silent.

**Cause.** Such a socket sends no keepalives, and older kernels probe the window ever more seldom. So silence was not counted there at all.

**Fix.** The peer's keepalives still come unless it waits for room too, which it cannot if this end has nothing unread. If both ends may be waiting, the link dials an idle connection
to the peer's listening port, and counts the silence of that. The jax engine has such probes between all machines already. On those kernels, a cut of just the one connection is still
found late while neither end reads. We found no unprivileged way to make that connection send a packet.

**Test.** `test_a_cut_behind_a_full_window_…` in tests/rpc/test_links.py, and `test_a_cut_is_found_on_an_older_kernel_…` in tests/backends/transport/test_faults.py. Both run with the kernel's limit turned off.

**Cost.** None from Linux 6.15 on. Before that, one idle connection for each link that has been full both ways.

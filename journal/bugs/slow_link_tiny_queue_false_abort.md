# A link of 10 Mbit/s behind a tiny queue aborts steps (open)

**How it showed.** The checker's `overflowing-link`, at 10 Mbit/s in place of 50, on the jax engine and a crowded machine. Behind a queue of twelve packets of up to 60 kB, nine steps were aborted in three minutes, and none was committed. Twelve workers that save nothing passed four runs of 45 s behind the same queue, two on each engine.

**Cause.** TCP keeps at least one packet in flight on each connection, and a machine has several times as many connections as the queue has places. So it stays full, and some connection loses every retransmission for over 7 s. That is just what a cut looks like.

**Fix.** None.

**Test.** `test_a_slow_link_behind_a_tiny_queue_only_delays` starves one link in the simulator, and is expected to fail. For the real scenario, give the checker `CHECKER_LOADED_KBIT_S=10000`. Eleven smaller set-ups, with six or twelve workers and queues of one to twelve packets, aborted nothing.

**Cost.** None.

**What failed.** Now that Gloo's `writev` is rebound, its packets can be ended at half a small send buffer, as the native engine's are. With that, the same scenario had four aborts in about the same time, and still no commit. Most now came from silent data links, and not from leases. Smaller packets drain the queue sooner, but there are no fewer of them. The change was dropped, since it also adds system calls on fast links. Only fewer connections at a time could cure this, and Gloo chooses those. [slow-links.md](../slow-links.md) has the earlier attempts.

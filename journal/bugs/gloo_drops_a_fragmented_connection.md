# Gloo deadlocked while connecting if a connection's first bytes came in pieces

**How it showed.** An independent review sent Gloo's traffic through a proxy that cuts it at random places. In about one run in five the workers never finished connecting. That was found as a deadlock, in time, but nothing had failed.

**Cause.** Gloo's dialer first sends a sequence number of 8 bytes. The listener reads it with one `read`, takes a short count for an error, and drops the connection without telling the pair that waits for it.

**Fix.** The gate hands a connection to Gloo only once those 8 bytes are there, or the connection has ended (`SO_RCVLOWAT`, in `backends/jax/gloo_client.py`). All that follows is read in loops.

**Test.** `test_gloo_connects_although_a_connections_first_bytes_arrive_one_by_one`, which deadlocked before.

**Cost.** None: Gloo would have waited for the same bytes.

# Idle connections took a native worker over its memory bound

**How it showed.** `idle_connections_break_memory_bound`: 158 and 213 MB, against a bound of 146.

**Cause.** At the limit, both of a worker's accept loops cancelled the same handshake, so the table grew without bound.

**Fix.** A handshake leaves the table as it is dropped, the limit is 256 beyond the worker's own peers, and another user's Unix connection is closed at once. Of the other ports, the coordinator's, the agent's and the metrics' were bounded already. A waiting etcd member started a thread for every connection, and now keeps 64.

**Test.** `test_idle_connections_on_both_of_a_workers_sockets_are_bounded` in `tests/backends/transport/test_faults.py`, and `test_a_waiting_etcd_member_keeps_few_idle_connections` in `tests/commits/test_hostile_input.py`.

**Cost.** In a flood a real peer is pushed out sooner, and dials again. Not measured.

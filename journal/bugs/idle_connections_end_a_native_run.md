# Idle connections ended a native run

**How it showed.** `idle_connections_end_a_native_run`: exit code 1, with advice about `MESHCUT_IDLE_MIB`.

**Cause.** The [unbounded table](idle_connections_break_memory_bound.md) made the worker fail the check of its own size. The jax engine had a like fault: nobody accepted on the port for probes, so strangers could fill its queue, and the link then looked cut.

**Fix.** The table is bounded, and the port for probes is a gate, which accepts and drops the oldest.

**Test.** `test_idle_connections_on_both_of_a_workers_sockets_are_bounded` in `tests/backends/transport/test_faults.py`, and `test_strangers_who_would_fill_a_ports_queue_do_not_make_its_link_look_cut` in `tests/rpc/test_gate.py`.

**Cost.** One more thread in each worker of the jax engine. Not measured.

# Another user changed committed weights through JAX's coordination service

**How it showed.** `stranger_changes_weights_on_jax_engine`: a weight of 10 was committed as 1,016, with exit code 0.

**Cause.** The service took no secret, and holds the addresses at which Gloo listens. The relay also took whoever called first.

**Fix.** The service and the relay listen on Unix sockets whose files are deleted at once. Rank 0's port is a gate (`rpc/gate.py`), which forwards only connections that prove the generation's key. JAX 0.10.2 has no mutual TLS, and this serves every release.

**Test.** `test_another_user_reaches_neither_gloo_nor_jaxs_coordination_service` in `tests/runtime/test_unauthenticated_peers.py`, and `tests/rpc/test_gate.py`.

**Cost.** The workers' protocol changes. Connecting takes two more round trips, and the service's traffic passes through a thread of rank 0. A worker needs a temporary directory for a moment. Not measured.

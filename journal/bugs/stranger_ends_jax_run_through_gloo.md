# Eight bytes to Gloo's port ended a run

**How it showed.** `stranger_ends_jax_run_through_gloo`: ten aborts, and exit code 1.

**Cause.** Gloo takes the first connection that sends a pair's number for that peer. It has no credentials.

**Fix.** `native/gloo/module.cc` rebinds jaxlib's `listen`, `getsockname`, `accept` and `connect`. Gloo's port is then a gate, and Gloo gets each TCP socket once both ends have proved the key. Connections that wait at a gate count neither as progress nor as links. If a later jaxlib cannot be rebound, the worker refuses to start without `--trust-network`.

**Test.** `test_another_user_reaches_neither_gloo_nor_jaxs_coordination_service` in `tests/runtime/test_unauthenticated_peers.py`.

**Cost.** A fifth C++ module. Each of Gloo's connections takes two more round trips to make, and arrays take the same path as before. Not measured.

**What failed.** NCCL is still open: [the same wrapper is not enough there](nccl_takes_no_secret.md). So a run on several GPUs is refused without `--trust-network`, and `test_several_gpus_need_no_trust_in_the_network` is expected to fail.

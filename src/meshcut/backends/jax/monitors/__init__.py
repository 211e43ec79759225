"""Fault detection for the XLA backend, whose collectives are JAX's own and can be neither watched nor interrupted.

Every worker must still abort within 10 seconds of a fault. Each kind of fault is found in its own way:

    a crash, or a paused process      the agent's heartbeats and the worker's lease, as on the CPU backend
    a paused thread                   `paused_threads`, which also finds one that has blocked inside Gloo
    a cut between two machines        `rpc.links`, as on the CPU backend
    a deadlock, or a blocked thread   `gloo_progress`, which on accelerators follows the module's `status`,
                                      and `long_operations`, which tells one long operation from a hang there
    a flipped bit, or a divergence    the module's `status`, and on Gloo also the checksums of its frames

After a fault the worker reports its abort and the process is replaced (see `xla.device`).
"""

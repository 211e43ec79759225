"""The XLA backend (`--engine jax`): the per-device program as a `shard_map` with JAX's own collectives.

It runs on `jax.distributed`, and is given its `Platform`, so it needs none of Meshcut's C++. `backend` is the entry
point, `transfers` turns transfers into collectives, and `device` runs them in a worker.
"""

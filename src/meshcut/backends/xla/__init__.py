"""The engine that runs a per-device program as a `shard_map` with JAX's own collectives."""

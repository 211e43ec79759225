"""`meshcut.jit`, which partitions a plain function. `jit` is the entry point, and the kind of mesh decides the rest:

a jax.sharding.Mesh     `on_devices` stands in for `jax.jit`, in the caller's own processes
a dict of axis sizes    `on_workers` runs the function on Meshcut's worker processes

`nnx` has `meshcut.nnx_jit`, which stands in for `flax.nnx.jit`.
"""

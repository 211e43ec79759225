"""A backend turns a per-device program into executables with bounded memory, and runs them in a worker.

Two choices are independent. The *collectives* decide how blocks travel between devices, and the *platform* decides how
local arithmetic is compiled, loaded and bounded. `registry` combines them:

    --engine   collectives                                platform
    native     `cpu`: Meshcut's own C++ transport         `cpu.platform`: XLA with Meshcut's kernels and pinned numerics
    jax        `xla`: JAX's own, inside a `shard_map`     the same; or `host.platform`, stock XLA, if the C++ is missing
    (--target) `xla`, in its lowering for accelerators    `accelerator`: a GPU's or a TPU's own compiler

`interface` has the protocols, and `executable` has the data that a backend produces. The packages `cpu` and `xla`
import nothing from each other. What they share is in this package and in `host`.
"""

"""Meshes, shardings, and the geometry of moving blocks between devices. Nothing here knows of JAX or of processes."""

from meshcut.sharding.mesh import Mesh, SubAxes, SubAxis, block_index, ceil_div, describe_sub_axes, num_shards
from meshcut.sharding.sharding import Box, ReduceOp, Sharding
from meshcut.sharding.transfer import Kind, Transfer, Window

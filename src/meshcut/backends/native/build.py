"""Lowers a per-device function for the CPU backend."""

import jax
import numpy as np

from meshcut.backends import lowering
from meshcut.backends.executable import Bucket
from meshcut.backends.interface import DeviceFunction, Lowered, Platform
from meshcut.backends.native.collectives import TransportCollectives
from meshcut.backends.native.transport.ops import TOKEN

RANK = jax.ShapeDtypeStruct((), np.int32)


def lower(function: DeviceFunction, platform: Platform) -> Lowered:
    """Returns a module whose arguments are the input blocks, the transport's token, the rank and the constants."""
    buckets: list[Bucket] = []

    def device_program(*arguments: jax.Array) -> list[jax.Array]:
        *blocks, token, rank = arguments
        collectives = TransportCollectives(function.mesh, function.target, token, rank)
        results = list(function.trace(collectives)(*blocks))
        for leaf, result in zip(function.outputs, results, strict=True):
            assert result.shape == leaf.block_shape and result.dtype == leaf.dtype, f"{leaf} came out as {result}"
        buckets.extend(collectives.buckets)
        return results

    inputs = [jax.ShapeDtypeStruct(leaf.block_shape, np.dtype(leaf.dtype)) for leaf in function.inputs]
    with lowering.settings_for(function):
        lowered = platform.lower(device_program, [*inputs, TOKEN, RANK], function.donated)
    return lowered._replace(buckets=tuple(buckets))

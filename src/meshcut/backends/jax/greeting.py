"""Makes a function's greeting: a tiny function with one collective for each group of devices that the real one uses.

Gloo connects a group in its first collective. That wait for the peers ends in an error after 30 s, and does not wake
meanwhile, so a late peer would abort the step and a blocked thread would go unseen. Workers therefore run the greetings
as soon as they have all met, before anything that may take one of them longer than another.
"""

import re
from collections.abc import Callable, Sequence

import jax
import numpy as np
from jax import lax
from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.executable import Leaf
from meshcut.backends.interface import DeviceFunction, Lowered, Platform
from meshcut.backends.jax import axes
from meshcut.backends.jax.build import COLLECTIVES
from meshcut.sharding import Sharding

WORD = Leaf("word", (), "int32", Sharding(()))


def lower_greeting(lowered: Lowered, function: DeviceFunction, platform: Platform) -> tuple[Lowered, DeviceFunction]:
    """Returns the greeting of a lowered function, and its description. It takes and returns one `WORD`."""
    everyone, stacked = axes.all_names(function.mesh), axes.stacked(function.mesh)
    # A permute names no groups. It connects the whole mesh.
    found = mlir.operations(lowered.module, *(f"stablehlo.{name}" for name in COLLECTIVES if "permute" not in name))
    groupings = {str(groups): groups for groups in (op.attributes["replica_groups"] for op in found)}
    sums = [_sum_over(groups, everyone) for groups in groupings.values()]

    def greet(word: jax.Array) -> list[jax.Array]:
        total = word
        for sum_over_group in sums:
            total = sum_over_group(total) + word  # XLA would drop a sum whose terms it knows to be equal.
        return [lax.psum(total, everyone)]  # So nobody goes on until all are connected.

    words = jax.ShapeDtypeStruct((function.mesh.size,), WORD.dtype, sharding=stacked)
    greeting = platform.lower(axes.on_stacks(greet, stacked), [words], 0, stacked)
    described = DeviceFunction(lambda _: greet, (WORD,), (WORD,), 0, function.mesh, function.target)
    return greeting._replace(num_devices=function.mesh.size), described


def _sum_over(groups: ir.Attribute, everyone: Sequence[str]) -> Callable[[jax.Array], jax.Array]:
    """Returns a sum over a collective's groups. Older releases of JAX list their ranks, and newer ones name axes."""
    if isinstance(groups, ir.DenseElementsAttr):
        return lambda term: lax.psum(term, everyone, axis_index_groups=np.asarray(groups).tolist())
    return lambda term: lax.psum(term, tuple(re.findall(r'name = "([^"]+)"', str(groups))))

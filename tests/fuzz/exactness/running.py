"""Two ways to run a program with rewrites. Each returns the names of those that were made, and the results."""

from functools import partial

import jax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.checking.reference import COMPILER_OPTIONS
from meshcut.ir.evaluate import evaluate
from tests.passes.support import as_written


def on_one_device(variant, arguments):
    """Runs a variant by plain operations, as accelerators do."""
    if not variant:
        return "", None
    results = jax.jit(partial(evaluate, variant.graph), compiler_options=COMPILER_OPTIONS)(*jax.tree.leaves(arguments))
    return "+".join(dict.fromkeys(each.name for each in variant.rewrites)), results


def with_rewrite(program, arguments, rewrite):
    """Runs a program with one rewrite. On several devices it has the CPU's kernels, and its last argument is split."""
    variant = as_written(program, *arguments).attempt(rewrite)
    if not variant or program.devices == 1:
        return on_one_device(variant, arguments)
    mesh, shardings = jax.make_mesh((program.devices,), ("x",)), (*[None] * (len(arguments) - 1), P("x"))
    return rewrite.name, meshcut.jit(program, mesh=mesh, in_shardings=shardings)(*arguments)

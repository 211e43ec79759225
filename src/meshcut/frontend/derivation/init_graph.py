"""Traces a job's `init` to a graph in which two values are one only if they were one in the user's code."""

from functools import wraps
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp

from meshcut.frontend.effects import drop_effects
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.frontend.jax.jaxprs import make_jaxpr
from meshcut.frontend.jax.placement import ConstraintPolicy
from meshcut.ir import Region, Value
from meshcut.ir.settings import Settings, function_settings, own_settings
from meshcut.job.definition import Job, named_leaves
from meshcut.rules import decomposition_for


class InitGraph(NamedTuple):
    """The graph of `init`, which is not simplified and has no sharding constraints."""

    region: Region
    """It takes the key's data."""
    leaves: dict[str, Value]
    """The value of each leaf of the state."""
    reads: dict[str, Value]
    """A placeholder for each array that `Frontend.init_reading` reads, under a label that no leaf has."""
    read_from: dict[str, tuple[str, str]]
    """The path and the name of each of those arrays."""
    settings: Settings

    @property
    def values(self) -> dict[str, Value]:
        """Everything that can be loaded."""
        return self.leaves | self.reads


def trace_init(job: Job, platform: str = "cpu") -> InitGraph:
    """Traces `init`, or `init_reading` if the job has that."""
    places: list[tuple[str, str]] = []

    @wraps(job.init)
    def init(key_data: jax.Array) -> Any:
        def read(path: Any, name: str, like: Any) -> jax.Array:
            places.append((str(path), name))
            arrays.append(jnp.zeros(like.shape, like.dtype))
            return arrays[-1]

        places.clear()
        arrays: list[jax.Array] = []
        key = jax.random.wrap_key_data(key_data)
        return job.frontend.init_reading(key, read) if job.frontend.init_reading else job.init(key), arrays

    key_data = jax.eval_shape(lambda: jax.random.key_data(jax.random.key(0)))
    trace = make_jaxpr(init, [key_data], job.mesh, "init")
    settings = function_settings(trace.jaxpr.jaxpr)
    with own_settings(settings):
        region = import_jaxpr(trace.jaxpr, decomposition_for, platform, constraints=ConstraintPolicy(ignore_all=True))
        drop_effects(region)
    names = named_leaves(trace.result[0])
    labels = [f"{name} (read {number})" for number, (_, name) in enumerate(places)]
    leaves = dict(zip(names, region.results, strict=False))
    reads = dict(zip(labels, region.results[len(names) :], strict=True))
    return InitGraph(region, leaves, reads, dict(zip(labels, places, strict=True)), settings)

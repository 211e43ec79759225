"""Adds to a compiled job the two functions with which workers search a step for its first NaN.

probe:       (state..., batch..., allowed) -> the step's results, by the step's own plan (backends/gates.py)
count_nans:  (state...) -> the number of NaNs in each leaf
"""

from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from functools import cached_property
from typing import Any

import jax
import jax.numpy as jnp
import msgspec
from jax.sharding import PartitionSpec

from meshcut.backends.bounds import SAVE_BUFFER_BYTES
from meshcut.backends.emit import emit
from meshcut.backends.executable import COUNT_NANS, PROBE, SAVED_PREFIX, Leaf, is_evaluation
from meshcut.backends.gates import Gates, Timetable
from meshcut.backends.interface import Collectives, DeviceFunction
from meshcut.backends.registry import backend_for
from meshcut.compiler.building import Builder
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.trace import trace_function
from meshcut.ir.settings import own_settings
from meshcut.rules.rounding import is_float
from meshcut.sharding import Sharding


@dataclass(frozen=True, kw_only=True)
class Probe(PlannedFunction):
    """A planned step that is emitted with gates."""

    @cached_property
    def timetable(self) -> Timetable:
        return Timetable(self.program, self.function.batch)

    @property
    def device_function(self) -> DeviceFunction:
        def trace(collectives: Collectives) -> Callable[..., list[jax.Array]]:
            def function(*blocks: jax.Array) -> list[jax.Array]:
                gates = Gates(self.timetable, blocks[-1], collectives.rank())
                return emit(self.program, collectives, gates=gates)(*gates.enter(blocks[:-1]))

            return function

        step = super().device_function
        return replace(step, trace=trace, inputs=(*step.inputs, Leaf("allowed", (4,), "int32", Sharding(((),)))))


def with_probe(compiled: Compiled, cap_bytes: int | None) -> tuple[Compiled, Timetable]:
    """Returns the job with the two functions in place of its evaluations. The caller compares it with the cap."""
    bundle, step = compiled.bundle, compiled.main
    probe = Probe(**{each.name: getattr(step, each.name) for each in fields(step)})
    planned = {name: each for name, each in compiled.functions.items() if not is_evaluation(name)}
    with own_settings(step.function.settings):
        traced = {COUNT_NANS: _counting(step.function, bundle.mesh.sizes)}
        backend = backend_for(bundle.engine, bundle.target)
        builder = Builder(traced, bundle.engine, backend, bundle.numerics, cap_bytes, room_bytes=cap_bytes)
        built = builder.build_planned({PROBE: probe, **planned})
    return Compiled(built.bundle, compiled.plan_file, cap_bytes, lambda: built.functions), probe.timetable


def without_saves(compiled: Compiled) -> Compiled:
    """Returns a job for workers that will never save, and so need no buffers for that."""
    bundle = compiled.bundle
    less = {name: getattr(bundle, name) - SAVE_BUFFER_BYTES for name in ("peak_bytes", "process_bytes")}
    return compiled if bundle.target.accelerator else replace(compiled, bundle=msgspec.structs.replace(bundle, **less))


def _counting(step: TracedFunction, mesh: dict[str, int]) -> TracedFunction:
    state = step.inputs[: step.carried]

    def count_nans(*leaves: Any) -> list[jax.Array]:
        counted = (x for x, leaf in zip(leaves, state, strict=True) if not leaf.name.startswith(SAVED_PREFIX))
        return [jnp.zeros((), jnp.float32), *(jnp.isnan(x).sum(dtype=jnp.float32) for x in counted if is_float(x))]

    return trace_function(count_nans, [jax.ShapeDtypeStruct(*leaf.type) for leaf in state], mesh, None, PartitionSpec())

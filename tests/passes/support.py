"""Runs a function after some passes, split over a mesh, and compares it with the function as it was written."""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np

from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_function
from meshcut.hardware.target import Target
from meshcut.planner.memory_budget import QUICK
from meshcut.sharding import Mesh
from tests.support.partitioned import assert_all_close, outline

MESH = {"x": 2}
SLOW_DEVICES = Target(flops_per_s=1e9, memory_bytes_per_s=1e9)
"""On these, even tiny arrays are worth splitting."""


def draw(*shape: int) -> np.ndarray:
    return np.random.default_rng(shape).standard_normal(shape).astype(np.float32) / 4


def as_written(function: Callable[..., Any], *arguments: Any) -> Variant:
    return Variant.as_written(trace_function(function, arguments, MESH, None, None), Mesh.of(MESH), SLOW_DEVICES, QUICK)


def assert_unchanged(variant: Variant, function: Callable[..., Any], arguments: Sequence[Any]) -> None:
    program = variant.candidate(None).lower().program
    got = VirtualMesh(program)(*jax.tree.leaves(arguments))
    wanted = list(map(np.asarray, jax.tree.leaves(jax.jit(function)(*arguments))))
    assert_all_close(got, wanted, 1e-4, outline(program))

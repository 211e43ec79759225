"""Resharding between every two layouts of a rank-2 array on a 2x3x2 mesh, partial ones included."""

import math

import numpy as np
import pytest

from meshcut.layout import Link, Links, Mesh, Transfer
from meshcut.planner import route
from tests.support.transfers import all_layouts, check_routes_on_jax

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
LAYOUTS = list(all_layouts(MESH, rank=2, partial=True))
PAIRS = [(old, new) for old in LAYOUTS for new in LAYOUTS if {*new.partial} <= {*old.partial}]
LINKS = Links(2, Link(1e10, latency_s=0), Link(1e8, latency_s=0))
"""With no latency, routes of several steps win even for small arrays."""
SHAPES = {"even": (12, 24), "uneven": (10, 7)}
BATCHES = 48


@pytest.mark.parametrize("batch", range(BATCHES))
@pytest.mark.parametrize("evenness", SHAPES)
def test_every_pair_of_layouts(evenness, batch):
    shape, routes = SHAPES[evenness], []
    for source, target in PAIRS[batch::BATCHES]:
        steps = route(shape, 4, source, target, MESH, LINKS)
        larger_end = max(math.prod(layout.block_shape(shape)) for layout in (source, target))
        assert all(math.prod(step.target_shape) <= larger_end for step in steps)
        routes.append((Transfer(shape, source, target), steps, np.dtype(np.int32)))
    check_routes_on_jax(routes, MESH)

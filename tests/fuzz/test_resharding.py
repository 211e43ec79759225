"""Checks resharding between every two shardings of a rank-2 array on a 2x3x2 mesh, partial ones included."""

import math

import numpy as np
import pytest

from meshcut.backends.executable import Bucket, Move
from meshcut.hardware.target import Link, Target
from meshcut.ir import ArrayType
from meshcut.planner import reshard_path
from meshcut.sharding import Mesh, Transfer
from tests.support import transfers
from tests.support.ranks import Ranks

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
SHARDINGS = list(transfers.all_shardings(MESH, rank=2, partial=True))
PAIRS = [(old, new) for old in SHARDINGS for new in SHARDINGS if {*new.partial} <= {*old.partial}]
LINKS = Target(2, Link(1e10, latency_s=0), Link(1e8, latency_s=0))
"""With no latency, routes of several steps win even for small arrays."""
DTYPE = np.dtype(np.int32)

every_shape = pytest.mark.parametrize("shape", [(12, 24), (10, 7)], ids=["even", "uneven"])


def routes(shape, pairs):
    for source, destination in pairs:
        steps = reshard_path(ArrayType(shape, DTYPE), source, destination, MESH, LINKS)
        larger_end = max(math.prod(sharding.block_shape(shape)) for sharding in (source, destination))
        assert all(math.prod(step.destination_shape) <= larger_end for step in steps)
        yield Transfer(shape, source, destination), steps, DTYPE


@pytest.mark.processes
@every_shape
@pytest.mark.parametrize("quarter", range(4))
def test_every_pair_on_the_native_transport(shape, quarter):
    rng = np.random.default_rng(0)
    with Ranks(MESH, LINKS.devices_per_machine, LINKS) as ranks:
        planned = list(routes(shape, PAIRS[quarter::4]))
        terms = [transfers.draw_terms(whole, DTYPE, rng) for whole, _, _ in planned]
        held = [transfers.source_blocks(whole, each, MESH) for (whole, _, _), each in zip(planned, terms, strict=True)]
        for hop in range(max(len(steps) for _, steps, _ in planned)):
            going = {index: steps[hop] for index, (_, steps, _) in enumerate(planned) if hop < len(steps)}
            bucket = Bucket(tuple(Move(step, DTYPE.name) for step in going.values()))
            ranks.load([bucket])
            ranks.connect()
            for index, stack in zip(going, ranks.transfer(bucket, [held[index] for index in going]), strict=True):
                held[index] = stack
    for (whole, _, _), each, got in zip(planned, terms, held, strict=True):
        transfers.assert_delivered(whole, each, got, MESH)


@every_shape
@pytest.mark.parametrize("part", range(3))
def test_pairs_on_the_jax_engine(shape, part, request):
    """Here every route must be compiled, so by default one pair in 16 is run."""
    batches = range(part, 48, 3) if request.config.getoption("--every-pair") else [part]
    for batch in batches:
        transfers.check_routes_on_jax(list(routes(shape, PAIRS[batch::48])), MESH)

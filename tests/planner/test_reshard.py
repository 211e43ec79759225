"""Routes use the classic collective where there is one, and never pass through a block larger than both ends."""

import itertools
import math

import numpy as np
import pytest

from meshcut.hardware.target import Target
from meshcut.ir import ArrayType
from meshcut.planner import reshard_path
from meshcut.sharding import Kind, Mesh, Sharding
from meshcut.sharding.collective_plan import sent_elements

MESH = Mesh.of({"x": 64, "y": 8})
X, Y = MESH.sub_axes_of("x"), MESH.sub_axes_of("y")
SHAPE = (1 << 16, 1 << 14)


def steps(source, destination, target=Target(), shape=SHAPE):
    return reshard_path(ArrayType(shape, np.dtype(np.float32)), source, destination, MESH, target)


@pytest.mark.parametrize(
    ("source", "destination", "kinds"),
    [
        (Sharding(((), ())), Sharding((X, Y)), [Kind.SLICE]),
        (Sharding((X, Y)), Sharding((X, ())), [Kind.ALL_GATHER]),
        (Sharding((X, ()), Y), Sharding((X, Y)), [Kind.REDUCE_SCATTER]),
        (Sharding((X, ()), Y), Sharding((X, ())), [Kind.ALL_REDUCE]),
        (Sharding((X + Y, ())), Sharding((X, Y)), [Kind.ALL_TO_ALL]),
        (Sharding((X + Y, ())), Sharding((Y + X, ())), [Kind.PERMUTE]),
        (Sharding(((), ()), Y), Sharding((X, Y)), [Kind.SLICE, Kind.REDUCE_SCATTER]),
    ],
    ids=lambda value: value.describe(SHAPE) if isinstance(value, Sharding) else "",
)
def test_classic_reshards_take_their_own_collective(source, destination, kinds):
    assert [step.kind for step in steps(source, destination)] == kinds


def shardings(axes, partial):
    for places in itertools.product(range(4 if partial else 3), repeat=len(axes)):
        slots = [[axis for axis, place in zip(axes, places, strict=True) if place == slot] for slot in range(4)]
        for rows, columns in itertools.product(itertools.permutations(slots[1]), itertools.permutations(slots[2])):
            yield Sharding((sum(rows, ()), sum(columns, ())), sum(slots[3], ()))


@pytest.mark.parametrize("shape", [SHAPE, (70001, 9973)])
@pytest.mark.parametrize("target", [Target(), Target.for_machines(8)], ids=["alike", "machines"])
def test_no_route_at_512_devices_holds_or_sends_much_more_than_its_ends(shape, target):
    for source, destination in itertools.product(shardings([X, Y], partial=True), shardings([X, Y], partial=False)):
        larger = max(math.prod(end.block_shape(shape)) for end in (source, destination))
        found = steps(source, destination, target, shape)
        assert all(math.prod(step.destination_shape) <= larger for step in found)
        sent = sum(sent_elements(step, MESH, target) for step in found)
        # An all-reduce sends a block twice. Passes inside machines spare the slow links. Each gather on the way may
        # have one, over a block at least twice the last, so two gathers and a last step add up to a pass and a half.
        # Only long routes between uneven blocks need that.
        inside = 1.5 if len(found) > 2 and not source.partial and shape != SHAPE else 1
        passes = (2 if source.partial else 1) + (inside if target.devices_per_machine > 1 else 0)
        assert not found or sent.max() <= 1.05 * passes * larger, (
            f"{source.describe(shape)} -> {destination.describe(shape)}"
        )

"""Routes use the classic collective where there is one, and never pass through a block larger than both ends."""

import itertools
import math

import pytest

from meshcut.layout import Kind, Layout, Links, Mesh
from meshcut.layout.flows import sent_elements
from meshcut.planner import route

MESH = Mesh.of({"x": 64, "y": 8})
X, Y = MESH.parts_of("x"), MESH.parts_of("y")
SHAPE = (1 << 16, 1 << 14)


def steps(source, target, links=Links(), shape=SHAPE):
    return route(shape, 4, source, target, MESH, links)


@pytest.mark.parametrize(
    ("source", "target", "kinds"),
    [
        (Layout(((), ())), Layout((X, Y)), [Kind.SLICE]),
        (Layout((X, Y)), Layout((X, ())), [Kind.ALL_GATHER]),
        (Layout((X, ()), Y), Layout((X, Y)), [Kind.REDUCE_SCATTER]),
        (Layout((X, ()), Y), Layout((X, ())), [Kind.ALL_REDUCE]),
        (Layout((X + Y, ())), Layout((X, Y)), [Kind.ALL_TO_ALL]),
        (Layout((X + Y, ())), Layout((Y + X, ())), [Kind.PERMUTE]),
        (Layout(((), ()), Y), Layout((X, Y)), [Kind.SLICE, Kind.REDUCE_SCATTER]),
    ],
    ids=lambda value: value.describe(SHAPE) if isinstance(value, Layout) else "",
)
def test_classic_reshards_take_their_own_collective(source, target, kinds):
    assert [step.kind for step in steps(source, target)] == kinds


def layouts(axes, partial):
    for places in itertools.product(range(4 if partial else 3), repeat=len(axes)):
        slots = [[axis for axis, place in zip(axes, places, strict=True) if place == slot] for slot in range(4)]
        for rows, columns in itertools.product(itertools.permutations(slots[1]), itertools.permutations(slots[2])):
            yield Layout((sum(rows, ()), sum(columns, ())), sum(slots[3], ()))


@pytest.mark.parametrize("shape", [SHAPE, (70001, 9973)])
@pytest.mark.parametrize("links", [Links(), Links.for_machines(8)], ids=["alike", "machines"])
def test_no_route_at_512_devices_holds_or_sends_much_more_than_its_ends(shape, links):
    for source, target in itertools.product(layouts([X, Y], partial=True), layouts([X, Y], partial=False)):
        larger = max(math.prod(end.block_shape(shape)) for end in (source, target))
        found = steps(source, target, links, shape)
        assert all(math.prod(step.target_shape) <= larger for step in found)
        sent = sum(sent_elements(step, MESH, links) for step in found)
        # An all-reduce sends a block twice. One more pass inside machines may spare the slow links.
        passes = (2 if source.partial else 1) + (links.devices_per_machine > 1)
        assert not found or sent.max() <= 1.05 * passes * larger, (
            f"{source.describe(shape)} -> {target.describe(shape)}"
        )

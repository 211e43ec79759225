"""Meshes, blocks and the names of transfers."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.sharding import (
    Kind,
    Mesh,
    ReduceOp,
    Sharding,
    Transfer,
    Window,
    block_index,
    describe_sub_axes,
    num_shards,
)

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.sub_axes

meshes = st.lists(st.integers(1, 12), min_size=1, max_size=3).map(lambda sizes: Mesh.of(dict(zip("abc", sizes))))  # noqa: B905


@given(meshes)
def test_an_axis_counts_as_in_a_row_major_grid(mesh):
    grid = np.unravel_index(np.arange(mesh.size), list(mesh.sizes.values()))
    for axis, coordinates in zip(mesh.sizes, grid, strict=True):
        assert (block_index(mesh.sub_axes_of(axis), np.arange(mesh.size)) == coordinates).all()


@given(meshes, st.lists(st.integers(0, 14), min_size=1, max_size=3), st.randoms())
def test_blocks_cover_each_element_once_for_each_replica(mesh, shape, rng):
    dims = [() for _ in range(len(shape) + 1)]
    for sub_axis in rng.sample(mesh.sub_axes, len(mesh.sub_axes)):
        dims[rng.randrange(len(dims))] += (sub_axis,)
    sharding, holders = Sharding(tuple(dims[1:])), np.zeros(shape, int)
    for device in range(mesh.size):
        box = sharding.box(shape, device)
        assert all(stop - start <= size for (start, stop), size in zip(box, sharding.block_shape(shape), strict=True))
        holders[tuple(slice(*span) for span in box)] += 1
    assert (holders == num_shards(dims[0])).all()


@given(meshes, st.integers(1, 16))
def test_placement_puts_devices_that_differ_only_inside_on_one_machine(mesh, devices_per_machine):
    target = Target(devices_per_machine)
    inside = target.inside_sub_axes(mesh)
    assert num_shards(inside) == math.gcd(mesh.size, devices_per_machine)
    outside = [sub_axis for sub_axis in mesh.sub_axes if sub_axis not in inside]
    machines = [block_index(outside, device) for device in target.placement(mesh)]
    assert machines == [index // num_shards(inside) for index in range(mesh.size)]


def test_trailing_blocks_are_short_or_empty():
    boxes = [Sharding(((X, Y),)).box((7,), device) for device in range(0, MESH.size, 2)]
    assert boxes == [((0, 2),), ((2, 4),), ((4, 6),), ((6, 7),), ((7, 7),), ((7, 7),)]


def test_notation():
    mesh = Mesh.of({"data": 3, "model": 8})
    data, high, middle, low = mesh.sub_axes
    assert Sharding(((data,), ()), (low, high, middle)).describe((6, 5)) == "[6/data, 5] partial(model)"
    assert (
        Sharding(((high, data),), (low,), ReduceOp.MAX).describe((6,), exact=True)
        == "[6/(model:hi2,data)] partial(max: model:lo2)"
    )
    assert describe_sub_axes((middle, low), exact=True) == "model:lo4"
    assert Sharding(((high, data), (low, middle))).describe((6, 8)) == "[6/(2 of model,data), 8/(4 of model)]"
    assert describe_sub_axes((low, data, high, middle)) == "model,data"


def test_equal_shardings_have_one_spelling():
    assert Sharding((), (X, Z)) == Sharding((), (Z, X))
    assert Sharding((), (), ReduceOp.MAX) == Sharding(())
    assert Sharding(((X, Z),)) != Sharding(((Z, X),))


@pytest.mark.parametrize(
    ("shape", "source", "destination", "kind"),
    [
        ((12, 12), Sharding(((X,), ())), Sharding(((X, Y), (Z,))), Kind.SLICE),
        ((12, 7), Sharding(((X, Y), (Z,))), Sharding(((X,), ())), Kind.ALL_GATHER),
        ((12, 7), Sharding(((), ()), (X, Y)), Sharding(((Y,), (X,))), Kind.REDUCE_SCATTER),
        ((12, 7), Sharding(((Z,), ()), (X, Y)), Sharding(((Z,), ()), (Y,)), Kind.ALL_REDUCE),
        ((12, 7), Sharding(((X, Y), ())), Sharding(((X,), (Y,))), Kind.ALL_TO_ALL),
        ((12, 7), Sharding(((X,), (Z,))), Sharding(((Z,), (X,))), Kind.PERMUTE),
        ((12, 7), Sharding(((X,), ())), Sharding(((Y,), ())), Kind.EXCHANGE),
        ((10,), Sharding(((X, Z),)), Sharding(((X,),)), Kind.EXCHANGE),  # 3,3,3,1 does not nest in 5,5.
    ],
)
def test_kind(shape, source, destination, kind):
    assert Transfer(shape, source, destination).kind is kind


def test_a_window_sets_the_target_block():
    halo = Transfer((8,), Sharding(((X,),)), Sharding(((X,),)), (Window((-1, 3), 6),))
    assert (halo.kind, halo.source_shape, halo.destination_shape) == (Kind.EXCHANGE, (4,), (6,))


@pytest.mark.parametrize("sizes", [{"x": 0}, {"x": 1.5}, {"": 2}])
def test_a_bad_axis_is_refused(sizes):
    with pytest.raises(BadInput, match="size of 1 or more"):
        Mesh.of(sizes)

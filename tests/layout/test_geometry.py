"""Meshes, blocks and the names of transfers."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshcut.errors import BadInput
from meshcut.layout import Combiner, Kind, Layout, Links, Mesh, Transfer, Window, block_index, describe_parts, ways

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.parts

meshes = st.lists(st.integers(1, 12), min_size=1, max_size=3).map(lambda sizes: Mesh.of(dict(zip("abc", sizes))))  # noqa: B905


@given(meshes)
def test_an_axis_counts_as_in_a_row_major_grid(mesh):
    grid = np.unravel_index(np.arange(mesh.size), list(mesh.sizes.values()))
    for axis, coordinates in zip(mesh.sizes, grid, strict=True):
        assert (block_index(mesh.parts_of(axis), np.arange(mesh.size)) == coordinates).all()


@given(meshes, st.lists(st.integers(0, 14), min_size=1, max_size=3), st.randoms())
def test_blocks_cover_each_element_once_for_each_replica(mesh, shape, rng):
    dims = [() for _ in range(len(shape) + 1)]
    for part in rng.sample(mesh.parts, len(mesh.parts)):
        dims[rng.randrange(len(dims))] += (part,)
    layout, holders = Layout(tuple(dims[1:])), np.zeros(shape, int)
    for device in range(mesh.size):
        box = layout.box(shape, device)
        assert all(stop - start <= size for (start, stop), size in zip(box, layout.block_shape(shape), strict=True))
        holders[tuple(slice(*span) for span in box)] += 1
    assert (holders == ways(dims[0])).all()


@given(meshes, st.integers(1, 16))
def test_placement_puts_devices_that_differ_only_inside_on_one_machine(mesh, devices_per_machine):
    links = Links(devices_per_machine)
    inside = links.inside_parts(mesh)
    assert ways(inside) == math.gcd(mesh.size, devices_per_machine)
    outside = [part for part in mesh.parts if part not in inside]
    machines = [block_index(outside, device) for device in links.placement(mesh)]
    assert machines == [index // ways(inside) for index in range(mesh.size)]


def test_trailing_blocks_are_short_or_empty():
    boxes = [Layout(((X, Y),)).box((7,), device) for device in range(0, MESH.size, 2)]
    assert boxes == [((0, 2),), ((2, 4),), ((4, 6),), ((6, 7),), ((7, 7),), ((7, 7),)]


def test_notation():
    mesh = Mesh.of({"data": 3, "model": 8})
    data, high, middle, low = mesh.parts
    assert Layout(((data,), ()), (low, high, middle)).describe((6, 5)) == "[6/data, 5] partial(model)"
    assert (
        Layout(((high, data),), (low,), Combiner.MAX).describe((6,)) == "[6/(model:hi2,data)] partial(max: model:lo2)"
    )
    assert describe_parts((middle, low)) == "model:lo4"


def test_equal_layouts_have_one_spelling():
    assert Layout((), (X, Z)) == Layout((), (Z, X))
    assert Layout((), (), Combiner.MAX) == Layout(())
    assert Layout(((X, Z),)) != Layout(((Z, X),))


@pytest.mark.parametrize(
    ("shape", "source", "target", "kind"),
    [
        ((12, 12), Layout(((X,), ())), Layout(((X, Y), (Z,))), Kind.SLICE),
        ((12, 7), Layout(((X, Y), (Z,))), Layout(((X,), ())), Kind.ALL_GATHER),
        ((12, 7), Layout(((), ()), (X, Y)), Layout(((Y,), (X,))), Kind.REDUCE_SCATTER),
        ((12, 7), Layout(((Z,), ()), (X, Y)), Layout(((Z,), ()), (Y,)), Kind.ALL_REDUCE),
        ((12, 7), Layout(((X, Y), ())), Layout(((X,), (Y,))), Kind.ALL_TO_ALL),
        ((12, 7), Layout(((X,), (Z,))), Layout(((Z,), (X,))), Kind.PERMUTE),
        ((12, 7), Layout(((X,), ())), Layout(((Y,), ())), Kind.EXCHANGE),
        ((10,), Layout(((X, Z),)), Layout(((X,),)), Kind.EXCHANGE),  # 3,3,3,1 does not nest in 5,5.
    ],
)
def test_kind(shape, source, target, kind):
    assert Transfer(shape, source, target).kind is kind


def test_a_window_sets_the_target_block():
    halo = Transfer((8,), Layout(((X,),)), Layout(((X,),)), (Window((-1, 3), 6),))
    assert (halo.kind, halo.source_shape, halo.target_shape) == (Kind.EXCHANGE, (4,), (6,))


@pytest.mark.parametrize("sizes", [{"x": 0}, {"x": 1.5}, {"": 2}])
def test_a_bad_axis_is_refused(sizes):
    with pytest.raises(BadInput, match="size of 1 or more"):
        Mesh.of(sizes)

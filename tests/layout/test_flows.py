"""The geometry of transfers. That the pieces add up to the right answer is tested on the transport itself."""

import itertools
import math

import numpy as np
import pytest

from meshcut.layout import Kind, Layout, Links, Mesh, Transfer, Window, flows, ways
from tests.support.transfers import all_layouts

MESH = Mesh.of({"data": 512, "model": 8})
DATA, MODEL = MESH.parts_of("data"), MESH.parts_of("model")
SHAPE = (4096, 1024)
ELEMENTS = math.prod(SHAPE)


@pytest.mark.parametrize("links", [Links(), Links(devices_per_machine=32)])
@pytest.mark.parametrize(
    ("source", "target", "expected"),
    [
        (Layout((DATA, ())), Layout((DATA, MODEL)), 0),
        (Layout((DATA, MODEL)), Layout(((), MODEL)), ELEMENTS // 8 * 511 // 512),
        (Layout(((), MODEL), DATA), Layout((DATA, MODEL)), ELEMENTS // 8 * 511 // 512),
        (Layout(((), ()), DATA + MODEL), Layout(((), ())), 2 * ELEMENTS * 4095 // 4096),
        (Layout((DATA, ())), Layout(((), DATA)), ELEMENTS // 512 * 511 // 512),
    ],
    ids=["slice", "all_gather", "reduce_scatter", "all_reduce", "all_to_all"],
)
def test_classic_collectives_send_the_textbook_amount(source, target, expected, links):
    assert set(flows.sent_elements(Transfer(SHAPE, source, target), MESH, links).tolist()) == {expected}


@pytest.mark.parametrize("shape", [(12, 12), (5, 7)])
def test_devices_receive_exactly_what_they_lack(shape):
    mesh = Mesh.of({"x": 3, "y": 4})
    for source, target in itertools.product(all_layouts(mesh, 2), repeat=2):
        lacking = 0
        for device in range(mesh.size):
            held, wanted = source.box(shape, device), target.box(shape, device)
            lacking += math.prod(stop - start for start, stop in wanted)
            lacking -= math.prod(max(min(a[1], b[1]) - max(a[0], b[0]), 0) for a, b in zip(held, wanted, strict=True))
        assert flows.sent_elements(Transfer(shape, source, target), mesh).sum() == lacking


def test_replicas_share_the_sending():
    mesh = Mesh.of({"x": 8, "y": 8})
    x, y = mesh.parts_of("x"), mesh.parts_of("y")
    assert flows.sent_elements(Transfer((6400,), Layout((x,)), Layout((y,))), mesh).max() == 800
    assert flows.sent_elements(Transfer((6400,), Layout((x,)), Layout((y + x,))), mesh).max() == 100


@pytest.mark.parametrize("sizes", [(64, 8), (32, 16), (16, 16), (2, 32)])
def test_nobody_sends_more_than_a_block_when_a_gather_also_moves_parts(sizes):
    mesh = Mesh.of(dict(zip("xy", sizes, strict=True)))
    transfer = Transfer(SHAPE, Layout((mesh.parts, ())), Layout((mesh.parts_of("y"), ())))
    assert flows.sent_elements(transfer, mesh).max() <= math.prod(transfer.target_shape)


def test_a_large_broadcast_is_scattered_and_then_gathered():
    mesh = Mesh.of({"x": 64})
    row = Transfer((64, 1 << 20), Layout((mesh.parts, ())), Layout.replicated(2), (Window((5,), 1), None))
    assert flows.sent_elements(row, mesh).max() < 2 << 20


def test_a_halo_goes_only_to_neighbours():
    mesh = Mesh.of({"x": 4})
    layout, halo = Layout((mesh.parts,)), Window((-1, 9, 19, 29), 12)
    assert flows.sent_elements(Transfer((40,), layout, layout, (halo,)), mesh).tolist() == [1, 2, 2, 1]


def test_data_crosses_each_slow_link_once():
    mesh, links = Mesh.of({"data": 32}), Links(devices_per_machine=8)
    inside = links.inside_parts(mesh)
    between = tuple(part for part in mesh.parts if part not in inside)
    reduce = flows.route(Transfer((4096,), Layout(((),), mesh.parts), Layout(((),))), mesh, links)
    assert reduce == flows.Route((inside,), between, spread=(between, inside), cut=frozenset(mesh.parts))
    gather = Transfer((4096,), Layout((mesh.parts,)), Layout(((),)))
    fetched = flows.pieces(gather, mesh, flows.route(gather, mesh, links))
    crossing = fetched.owner // 8 != fetched.holder // 8
    assert np.bincount(fetched.owner[crossing] // 8, fetched.count[crossing]).tolist() == [4096 * 3 // 4] * 4


@pytest.mark.parametrize(("devices", "rounds"), [(8, [8]), (16, [4, 4]), (64, [8, 8]), (512, [8, 8, 8]), (26, [13, 2])])
def test_small_collectives_take_few_even_rounds(devices, rounds):
    mesh = Mesh.of({"x": devices})
    route = flows.route(Transfer((), Layout((), mesh.parts), Layout(())), mesh, Links())
    assert [ways(parts) for parts in (*route.combine, route.fetch_terms)] == rounds


def test_the_parts_that_an_all_to_all_crosses_are_found_without_listing_its_pieces(monkeypatch):
    mesh = Mesh.of({"x": 3, "y": 4})
    layouts = itertools.product(all_layouts(mesh, 2), repeat=2)
    transfers = [each for pair in layouts if (each := Transfer((12, 12), *pair)).kind is Kind.ALL_TO_ALL]

    def crossed():
        return [set(flows.crossed_parts(each, mesh, flows.route(each, mesh, Links()))) for each in transfers]

    with monkeypatch.context() as patch:
        patch.setattr(flows, "pieces", None)
        unlisted = crossed()
    monkeypatch.setattr(flows, "_is_even_all_to_all", lambda transfer: False)
    assert transfers and unlisted == crossed()

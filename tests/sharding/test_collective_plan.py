"""The geometry of transfers. That the pieces add up to the right answer is tested on the transport itself."""

import itertools
import math

import numpy as np
import pytest

from meshcut.hardware.target import Target
from meshcut.sharding import Kind, Mesh, Sharding, Transfer, Window, collective_plan, num_shards
from meshcut.sharding.machine_traffic import leaving_elements
from tests.support.transfers import all_shardings

MESH = Mesh.of({"data": 512, "model": 8})
DATA, MODEL = MESH.sub_axes_of("data"), MESH.sub_axes_of("model")
SHAPE = (4096, 1024)
ELEMENTS = math.prod(SHAPE)


@pytest.mark.parametrize("target", [Target(), Target(devices_per_machine=32)])
@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        (Sharding((DATA, ())), Sharding((DATA, MODEL)), 0),
        (Sharding((DATA, MODEL)), Sharding(((), MODEL)), ELEMENTS // 8 * 511 // 512),
        (Sharding(((), MODEL), DATA), Sharding((DATA, MODEL)), ELEMENTS // 8 * 511 // 512),
        (Sharding(((), ()), DATA + MODEL), Sharding(((), ())), 2 * ELEMENTS * 4095 // 4096),
        (Sharding((DATA, ())), Sharding(((), DATA)), ELEMENTS // 512 * 511 // 512),
    ],
    ids=["slice", "all_gather", "reduce_scatter", "all_reduce", "all_to_all"],
)
def test_classic_collectives_send_the_textbook_amount(source, destination, expected, target):
    assert set(collective_plan.sent_elements(Transfer(SHAPE, source, destination), MESH, target).tolist()) == {expected}


@pytest.mark.parametrize("shape", [(12, 12), (5, 7)])
def test_devices_receive_exactly_what_they_lack(shape):
    mesh = Mesh.of({"x": 3, "y": 4})
    for source, destination in itertools.product(all_shardings(mesh, 2), repeat=2):
        lacking = 0
        for device in range(mesh.size):
            held, wanted = source.box(shape, device), destination.box(shape, device)
            lacking += math.prod(stop - start for start, stop in wanted)
            lacking -= math.prod(max(min(a[1], b[1]) - max(a[0], b[0]), 0) for a, b in zip(held, wanted, strict=True))
        assert collective_plan.sent_elements(Transfer(shape, source, destination), mesh, Target()).sum() == lacking


def test_replicas_share_the_sending():
    mesh = Mesh.of({"x": 8, "y": 8})
    x, y = mesh.sub_axes_of("x"), mesh.sub_axes_of("y")
    assert collective_plan.sent_elements(Transfer((6400,), Sharding((x,)), Sharding((y,))), mesh, Target()).max() == 800
    assert (
        collective_plan.sent_elements(Transfer((6400,), Sharding((x,)), Sharding((y + x,))), mesh, Target()).max()
        == 100
    )


@pytest.mark.parametrize("sizes", [(64, 8), (32, 16), (16, 16), (2, 32)])
def test_nobody_sends_more_than_a_block_when_a_gather_also_moves_parts(sizes):
    mesh = Mesh.of(dict(zip("xy", sizes, strict=True)))
    transfer = Transfer(SHAPE, Sharding((mesh.sub_axes, ())), Sharding((mesh.sub_axes_of("y"), ())))
    assert collective_plan.sent_elements(transfer, mesh, Target()).max() <= math.prod(transfer.destination_shape)


def test_a_large_broadcast_is_scattered_and_then_gathered():
    mesh = Mesh.of({"x": 64})
    row = Transfer((64, 1 << 20), Sharding((mesh.sub_axes, ())), Sharding.replicated(2), (Window((5,), 1), None))
    assert collective_plan.sent_elements(row, mesh, Target()).max() < 2 << 20


def test_a_halo_goes_only_to_neighbours():
    mesh = Mesh.of({"x": 4})
    sharding, halo = Sharding((mesh.sub_axes,)), Window((-1, 9, 19, 29), 12)
    assert collective_plan.sent_elements(Transfer((40,), sharding, sharding, (halo,)), mesh, Target()).tolist() == [
        1,
        2,
        2,
        1,
    ]


def test_data_crosses_each_slow_link_once():
    mesh, target = Mesh.of({"data": 32}), Target(devices_per_machine=8)
    inside = target.inside_sub_axes(mesh)
    between = tuple(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in inside)
    reduce = collective_plan.phases_of(Transfer((4096,), Sharding(((),), mesh.sub_axes), Sharding(((),))), mesh, target)
    assert reduce == collective_plan.Phases(
        (inside,), between, broadcast=(between, inside), cut=frozenset(mesh.sub_axes)
    )
    gather = Transfer((4096,), Sharding((mesh.sub_axes,)), Sharding(((),)))
    fetched = collective_plan.pieces(gather, mesh, collective_plan.phases_of(gather, mesh, target))
    crossing = fetched.receiver // 8 != fetched.sender // 8
    assert np.bincount(fetched.receiver[crossing] // 8, fetched.count[crossing]).tolist() == [4096 * 3 // 4] * 4


def test_a_machine_fetches_once_what_its_replicas_all_want_and_never_what_it_holds():
    mesh, target = Mesh.of({"between": 4, "inside": 4}), Target.for_machines(4)
    between, inside = mesh.sub_axes_of("between"), mesh.sub_axes_of("inside")

    def arrays_crossing(source: Sharding, destination: Sharding) -> float:
        return leaving_elements(Transfer(SHAPE, source, destination), mesh, target).sum() / ELEMENTS

    assert arrays_crossing(Sharding((between, ())), Sharding(((), ()))) == 3
    assert arrays_crossing(Sharding((between, ())), Sharding(((), between))) == 3 / 4
    assert arrays_crossing(Sharding(((), ()), between), Sharding(((), ()))) == 6
    assert arrays_crossing(Sharding((inside, ())), Sharding((between, inside))) == 0


@pytest.mark.parametrize(("devices", "rounds"), [(8, [8]), (16, [4, 4]), (64, [8, 8]), (512, [8, 8, 8]), (26, [13, 2])])
def test_small_collectives_take_few_even_rounds(devices, rounds):
    mesh = Mesh.of({"x": devices})
    phases = collective_plan.phases_of(Transfer((), Sharding((), mesh.sub_axes), Sharding(())), mesh, Target())
    assert [num_shards(sub_axes) for sub_axes in (*phases.reduce, phases.exchange_terms)] == rounds


def test_the_parts_that_an_all_to_all_crosses_are_found_without_listing_its_pieces(monkeypatch):
    mesh = Mesh.of({"x": 3, "y": 4})
    shardings = itertools.product(all_shardings(mesh, 2), repeat=2)
    transfers = [each for pair in shardings if (each := Transfer((12, 12), *pair)).kind is Kind.ALL_TO_ALL]

    def crossed():
        return [
            set(collective_plan.crossed_sub_axes(each, mesh, collective_plan.phases_of(each, mesh, Target())))
            for each in transfers
        ]

    with monkeypatch.context() as patch:
        patch.setattr(collective_plan, "pieces", None)
        unlisted = crossed()
    monkeypatch.setattr(collective_plan, "is_even_all_to_all", lambda transfer, phases: False)
    assert transfers and unlisted == crossed()

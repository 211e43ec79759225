"""Checks the worked examples in the rules' docstrings, so that they stay true."""

import numpy as np

from meshcut.rules import ShardInfo
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.helpers.halo import Halo, Sweep, positions_moved
from meshcut.rules.ops.pooling import _BackwardHalo
from meshcut.rules.ops.ragged import _own_groups
from meshcut.sharding import Mesh, Sharding, Window, block_index


def shard_of(size, num_shards, device):
    return ShardInfo((size,), Sharding((Mesh.of({"x": num_shards}).sub_axes,)), device)


def test_the_last_block_of_ten_positions():
    shard = shard_of(10, 3, device=2)
    assert (shard.index(0), shard.start(0), shard.positions(0).tolist()) == (2, 8, [8, 9, 10, 11])


def test_the_halo_of_a_convolution():
    halo = Sweep(size=10, steps=10, low=1, extent=3).halo(3)
    assert halo == Halo(Window((-1, 3, 7), 6), padding=(0, 0), steps=4, skips=(0, 0, 0))
    assert positions_moved(halo.window, 10) == 2


def test_the_halo_of_a_dilated_input():
    halo = Sweep(size=5, steps=9, dilation=2).halo(3)
    assert halo == Halo(Window((0, 1, 3), 2), padding=(0, 1), steps=4, skips=(0, 1, 0))


def test_the_halo_of_the_gradient_of_a_pool():
    halo = _BackwardHalo.of(Sweep(size=12, steps=5, stride=2, extent=3), 3)
    assert (halo.steps.starts[1], halo.steps.size) == (1, 3)
    assert (halo.positions.starts[1], halo.positions.size, halo.offsets[1]) == (2, 7, 2)


def test_the_stages_of_sixteen_devices():
    sub_axes = Mesh.of({"x": 16}).sub_axes

    def partners(stage):
        others = [sub_axis for sub_axis in sub_axes if sub_axis not in stage.sub_axes]
        return [device for device in range(16) if block_index(others, device) == block_index(others, 6)]

    assert [partners(stage) for stage in DeviceGroup(None, sub_axes).stages()] == [[4, 5, 6, 7], [2, 6, 10, 14]]


def test_the_groups_of_a_ragged_matmul():
    class SecondOfTwo:
        size, member = 2, 1

    skipped, sizes = _own_groups(np.int32([3, 3, 1, 3]), shard_of(10, 2, device=1), 0, SecondOfTwo)
    assert (skipped, sizes.tolist()) == (1, [1, 3])

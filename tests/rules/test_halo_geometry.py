"""Checks the geometry of halos against brute force, and the code that is emitted when splits are even."""

import itertools
import random
from collections import Counter

import jax
import numpy as np
import pytest
from jax import lax

from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.rules import ShardContext, decomposition_for, rule_for
from meshcut.rules.helpers.halo import Sweep, positions_moved
from meshcut.sharding import Mesh, Window, ceil_div

NUM_SHARDS = 4


def test_traffic_counts_the_busiest_device():
    rng = random.Random(0)
    for _ in range(500):
        size, num_shards = rng.randint(0, 30), rng.randint(1, 9)
        window = Window(tuple(rng.randint(-10, 35) for _ in range(num_shards)), rng.randint(1, 12))
        counts = Counter()
        for device, start in enumerate(window.starts):
            for position in range(max(start, 0), min(start + window.size, size)):
                if (owner := position // ceil_div(size, num_shards)) != device:
                    counts.update([("receives", device), ("sends", owner)])
        assert positions_moved(window, size) == max(counts.values(), default=0), (window, size)


def test_every_step_reads_the_same_positions_locally():
    for low, stride, extent, dilation, num_shards in itertools.product(
        (-3, 0, 5), (1, 2, 3), (1, 4), (1, 2, 3, 4), (2, 3, 7)
    ):
        sweep = Sweep(20, 11, low, stride, extent, dilation)
        halo, own = sweep.halo(num_shards), ceil_div(sweep.steps, num_shards)
        for step, tap in itertools.product(range(sweep.steps), range(extent)):
            device, local_step = divmod(step, own)
            position, hole = divmod((local_step + halo.skips[device]) * stride + tap - halo.padding[0], dilation)
            assert (halo.window.starts[device] + position, hole) == divmod(step * stride + tap - low, dilation), sweep
            assert hole or 0 <= position < halo.window.size, sweep


def lowered(function, *shapes, dim):
    """Splits `dim` of the first operand, and returns the emitted primitives, the transfers and the rule's estimate."""
    arguments = [jax.ShapeDtypeStruct(shape, np.float32) for shape in shapes]
    (op,) = import_jaxpr(jax.make_jaxpr(function)(*arguments), decomposition_for).ops
    rule, transfers = rule_for(op), []
    slot = rule.ports[0].dims[dim][0]
    strategy = tuple(
        Mesh.of({"x": NUM_SHARDS}).sub_axes if index == slot else ()
        for index in range(len(rule.factors) + len(rule.linear))
    )

    def transfer(move, block):
        transfers.append(move)
        return np.zeros(move.destination_shape, block.dtype)

    def run(device, *blocks):
        return ShardContext(op, rule, strategy, device, transfer, kernel=lambda _: None).run(blocks)

    blocks = [
        jax.ShapeDtypeStruct(port.sharding(strategy).block_shape(value.shape), value.dtype)
        for port, value in zip(rule.ports, op.operands, strict=False)
    ]
    names = [equation.primitive.name for equation in jax.make_jaxpr(run)(np.int32(0), *blocks).eqns]
    moved = rule.factors[slot].comm_fraction
    return names, transfers, moved(NUM_SHARDS) if moved else 0


def pool(x, window, stride, padding):
    return lax.reduce_window(x, -np.inf, lax.max, (1, window), (1, stride), padding)


def unpool(cotangent, x):
    settings = {"window_dimensions": (1, 2), "window_strides": (1, 2), "padding": ((0, 0), (0, 0))}
    return lax.select_and_scatter_add_p.bind(cotangent, x, select_prim=lax.ge_p, **settings)


def convolve(x, w, stride=1, padding="SAME", groups=1):
    return lax.conv_general_dilated(x, w, (stride,), padding, feature_group_count=groups)


FREE = {
    "merge": (lambda x: x.reshape(96), [(8, 12)], 0),
    "divide": (lambda x: x.reshape(8, 4, 3), [(32, 3)], 0),
    "regroup": (lambda x: x.reshape(4, 18), [(12, 6)], 0),
    "reshape without common factors": (lambda x: x.reshape(8, 30), [(12, 20)], 0),
    "slice beside the split": (lambda x: x[:, 3:9], [(8, 12)], 0),
    "pad beside the split": (lambda x: lax.pad(x, np.float32(0), [(0, 0, 0), (1, 2, 1)]), [(8, 12)], 0),
    "concatenate beside the split": (lambda x, y: lax.concatenate([x, y], 1), [(8, 3), (8, 5)], 0),
    "cumsum beside the split": (lambda x: lax.cumsum(x, 1), [(8, 12)], 0),
    "pool by batch": (lambda x: pool(x, 3, 1, "SAME"), [(8, 12)], 0),
    "pool without overlap": (lambda x: pool(x, 2, 2, "VALID"), [(3, 32)], 1),
    "its gradient": (unpool, [(3, 16), (3, 32)], 1),
    "convolve by batch": (convolve, [(8, 3, 16), (5, 3, 3)], 0),
    "convolve by groups": (lambda x, w: convolve(x, w, groups=8), [(2, 24, 16), (16, 3, 3)], 1),
    "cut into patches": (lambda x, w: convolve(x, w, 4, "VALID"), [(2, 3, 32), (5, 3, 4)], 2),
}


@pytest.mark.parametrize("name", FREE)
def test_an_aligned_split_is_the_plain_operation(name):
    function, shapes, dim = FREE[name]
    names, transfers, estimate = lowered(function, *shapes, dim=dim)
    assert (transfers, estimate) == ([], 0)
    assert len([name for name in names if name != "reshape"]) <= 1, names


def test_a_halo_is_one_exchange_of_its_own_width():
    _, (transfer,), estimate = lowered(convolve, (2, 3, 400), (5, 3, 5), dim=2)
    assert transfer.windows == (None, None, Window((-2, 98, 198, 298), 104))
    assert estimate == 4 / 100


def test_a_concatenation_is_estimated_to_move_its_operands():
    assert lowered(lambda x, y: lax.concatenate([x, y], 0), (400,), (400,), dim=0)[2] == 1

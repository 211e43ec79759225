"""Checks the timeline against times that can be worked out by hand."""

import dataclasses
from itertools import pairwise

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.hardware.target import Link, Target
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.solver import Solver
from meshcut.spmd import timeline
from meshcut.spmd.lowering import lower
from meshcut.spmd.timeline import Lane, simulate
from tests.support.partitioned import problem_of

LAYERS, ROWS, WIDTH = 16, 1 << 16, 1024
SLOW = Target(2, Link(1e10, 0), Link(1e7, 0), flops_per_s=1e11, memory_bytes_per_s=1e30)
ARITHMETIC_S = LAYERS * 2 * ROWS * WIDTH**2 / 4 / SLOW.flops_per_s
CROSSING_BYTES = LAYERS * 4 * WIDTH**2 / 4
"""A machine lacks half of each layer's weights, and its two devices share the fetching."""


def layers(overlaps: bool, target: Target = SLOW) -> timeline.Timeline:
    def function(x, weights):
        return jax.lax.scan(lambda x, w: (jnp.tanh(x @ w), None), x, weights)[0]

    shapes = [jax.ShapeDtypeStruct(shape, np.float32) for shape in ((ROWS, WIDTH), (LAYERS, WIDTH, WIDTH))]
    problem = problem_of(function, shapes, {"x": 4}, [P("x"), P(None, "x")], [P("x")])
    solver = Solver(problem, SLOW)
    strategies = solver.strategies(MemoryBudgetSearch(solver).fastest.choice)
    return simulate(lower(problem.sharded(strategies, SLOW), overlaps), target)


def test_without_overlap_the_lanes_add_up():
    found = layers(overlaps=False)
    assert found.busy_s(Lane.ARITHMETIC) == pytest.approx(ARITHMETIC_S, rel=1e-3)
    assert found.busy_s(Lane.BETWEEN) == pytest.approx(CROSSING_BYTES / SLOW.between.bytes_per_s, rel=0.01)
    assert found.seconds == pytest.approx(sum(map(found.busy_s, Lane)))


def test_overlap_hides_all_but_the_first_layers_weights_and_the_cores_that_traffic_takes():
    first_s = CROSSING_BYTES / LAYERS / SLOW.between.bytes_per_s
    expected_s = ARITHMETIC_S + first_s + CROSSING_BYTES * timeline.TRAFFIC_S_PER_BYTE
    assert layers(overlaps=True).seconds == pytest.approx(expected_s, rel=0.01)


def test_a_link_that_is_slower_than_the_arithmetic_sets_the_pace():
    slower = dataclasses.replace(SLOW, between=Link(1e5, 0))
    sending_s = CROSSING_BYTES / slower.between.bytes_per_s
    assert sending_s <= layers(overlaps=True, target=slower).seconds < sending_s + ARITHMETIC_S / 4


def test_a_collective_that_is_waited_for_has_a_tail_and_a_stream_has_none():
    def added_s(overlaps: bool, tail_s: float) -> float:
        uneven = dataclasses.replace(SLOW, between=dataclasses.replace(SLOW.between, tail_s=tail_s))
        return layers(overlaps, uneven).seconds - layers(overlaps).seconds

    assert added_s(overlaps=False, tail_s=0.01) == pytest.approx(LAYERS * 0.01)
    sending_s = CROSSING_BYTES / SLOW.between.bytes_per_s
    assert added_s(overlaps=False, tail_s=100) == pytest.approx(sending_s / 2, rel=0.01)
    assert added_s(overlaps=True, tail_s=0.01) == 0


def test_the_intervals_lie_within_the_call_and_arithmetic_does_one_thing_at_a_time():
    found = layers(overlaps=True)
    assert all(0 <= each.start_s <= each.stop_s <= found.seconds for each in found.intervals)
    own = [each for each in found.intervals if each.lane is Lane.ARITHMETIC]
    assert all(one.stop_s <= other.start_s for one, other in pairwise(own))

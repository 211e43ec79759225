"""Checks gathers and scatters whose table and indices are split over the same devices."""

import jax
import numpy as np
import pytest

from meshcut.backends import emit
from meshcut.hardware.target import Target
from meshcut.rules.factors import AnyOf
from meshcut.runtime import LocalPool
from meshcut.spmd import partition
from tests.support.native import run_on_workers
from tests.support.partitioned import assert_all_close, problem_of, run_on_one_device, run_poisoned

MESH, ROWS = {"x": 2, "y": 3, "z": 4}, 100_003
RNG = np.random.default_rng(0)
CALLS = {
    "gather": lambda table, indices, rows: table[indices],
    "subtract": lambda table, indices, rows: table.at[indices].subtract(rows),
    "min": lambda table, indices, rows: table.at[indices].min(rows),
    "set": lambda table, indices, rows: table.at[indices].set(rows),
}
PATTERNS = {
    "shuffled": (RNG.permutation(ROWS), 1),
    "in order": (np.arange(ROWS), 1),
    "reversed": (np.arange(ROWS)[::-1], 1),
    "transposed": (np.arange(ROWS) * 4167 % ROWS, 1),
    "one row": (np.zeros(ROWS, int), 1),
    "zipf": (np.exp(RNG.uniform(0, np.log(ROWS), ROWS)).astype(int), 5),
    "one owner": (np.arange(ROWS) % 4000, 19),
}
"""Indices, and the most rounds that they may take. Only an owner with much to do needs more than one."""


def all_to_all_program(function, arguments, mesh=MESH):
    """Returns a program in which every gather and scatter uses all-to-all lookups over the whole mesh."""
    problem = problem_of(function, arguments, mesh)

    def strategy(rule):
        rows = rule.operands[0][0] if rule.operands and rule.operands[0] else None
        shared = rows[-1] if isinstance(rows, AnyOf) else None
        return tuple(problem.mesh.sub_axes if slot is shared else () for slot in (*rule.factors, *rule.linear))

    return partition(problem.sharded([strategy(node.rule) for node in problem.nodes], Target()))


@pytest.fixture
def rounds(monkeypatch):
    counts, repeat = [], emit._Emitter.repeat

    def counted(emitter, count, body, state):
        jax.debug.callback(lambda count: counts.append(int(count)), count)
        return repeat(emitter, count, body, state)

    monkeypatch.setattr(emit._Emitter, "repeat", counted)
    return counts


@pytest.mark.parametrize(
    ("name", "pattern"),
    [*(("gather", p) for p in PATTERNS), *((n, "zipf") for n in list(CALLS)[1:]), ("set", "in order")],
)
def test_answers_and_rounds(name, pattern, rounds):
    indices, most_rounds = PATTERNS[pattern]
    table, rows = RNG.integers(-1000, 1000, (2, ROWS, 2), np.int32)
    arguments = table, indices.astype(np.int32), rows
    got = run_poisoned(all_to_all_program(CALLS[name], arguments), arguments)
    assert_all_close(got, run_on_one_device(CALLS[name], arguments), None, pattern)
    assert 1 <= max(rounds) <= most_rounds


@pytest.mark.processes
def test_several_rounds_on_workers():
    def both(*arguments):
        return CALLS["gather"](*arguments), CALLS["set"](*arguments)

    table, rows = RNG.integers(-1000, 1000, (2, ROWS, 2), np.int32)
    arguments = table, PATTERNS["one owner"][0].astype(np.int32), rows
    with LocalPool() as workers:
        program = all_to_all_program(both, arguments, {"x": 2, "y": 3})
        got = run_on_workers(program, arguments, Target(devices_per_machine=3), workers)
    assert_all_close(got, run_on_one_device(both, arguments), None, "on workers")

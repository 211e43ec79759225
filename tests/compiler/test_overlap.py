"""Overlap changes when data moves between machines, and neither how much moves nor the answer."""

import functools
import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.hardware.target import Link, Target
from meshcut.planner.exposure import Discounts
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.solver import Solver
from meshcut.runtime import LocalPool
from meshcut.spmd import AsyncDone, AsyncStart, Compute, Control, Program, Stream, overlap, partition
from meshcut.spmd.bucketing import bucket_reshards
from meshcut.spmd.overlap import async_reshards, streams
from meshcut.spmd.timeline import Lane, simulate
from meshcut.spmd.traffic import traffic
from meshcut.spmd.verifier import InvalidProgram, verify
from tests.support.native import run_on_workers
from tests.support.partitioned import assert_all_close, outline, problem_of, run_on_one_device, run_poisoned
from tests.support.strategies import random_strategies, relaxed_edge_seconds

MESH = {"data": 3, "model": 2}
# Arithmetic is so slow that even these tiny programs are worth overlapping.
TARGET = Target(2, Link(1e9, 1e-9), Link(1e6, 1e-7), flops_per_s=1e6)
LAYERS, WIDTH, BATCH = 5, 12, 60


def layer(x, weights):
    up, down = (weight.astype(x.dtype) for weight in weights)
    return x + jnp.tanh(x @ up) @ down, x.sum(axis=1)


def gathering(layer_function):
    """Holds each layer's weights split until they are inside the loop."""
    shardings = [P("data", "model"), P("model", "data")]
    return lambda x, weights: layer_function(x, list(map(meshcut.constrain, weights, shardings)))


def scanned(reverse: bool, wrap=lambda function: function):
    def loss(weights, x):
        x, sums = jax.lax.scan(wrap(layer), x, weights, reverse=reverse)
        return (x**2).mean() + (sums * jnp.arange(LAYERS)[:, None]).mean()

    return lambda up, down, x: jax.value_and_grad(loss)((up, down), x)


def unrolled(*arguments):
    def loss(weights, x):
        for pair in zip(weights[::2], weights[1::2], strict=True):
            x, _ = jax.checkpoint(layer)(x, pair)
        return (x**2).mean()

    return jax.value_and_grad(loss)(arguments[:-1], arguments[-1])


def noisy(keys, weights, x):
    def step(x, each):
        return x @ each[1] + jax.random.normal(each[0], x.shape), (jax.random.fold_in(each[0], 1), x.T @ x)

    return jax.lax.scan(step, x, (keys, weights))


def draw(*shape: int) -> np.ndarray:
    return np.random.default_rng(shape).standard_normal(shape).astype(np.float32) / 4


STACKS = [draw(LAYERS, WIDTH, 14), draw(LAYERS, 14, WIDTH), draw(BATCH, WIDTH)]
STACK_SHARDINGS = [P(None, "data", "model"), P(None, "model", "data"), P("data")]
CASES = {
    "scan": (scanned(False), STACKS, STACK_SHARDINGS),
    "reversed checkpointed scan": (scanned(True, jax.checkpoint), STACKS, STACK_SHARDINGS),
    "scan that gathers": (scanned(False, lambda each: jax.checkpoint(gathering(each))), STACKS, STACK_SHARDINGS),
    "unrolled": (unrolled, [*(stack[n] for n in range(3) for stack in STACKS[:2]), STACKS[2]], [P("data")] * 7),
    "keys": (noisy, [jax.random.split(jax.random.key(0), LAYERS), draw(LAYERS, WIDTH, WIDTH), STACKS[2]], None),
}


def programs(case: str, seed: int | None, other_arguments: list[np.ndarray] | None = None) -> tuple[Program, Program]:
    """Without and with overlap, as planned or under random strategies."""
    function, arguments, shardings = CASES[case]
    arguments = other_arguments or arguments
    problem = problem_of(function, arguments, MESH, shardings, shardings and [P(), *shardings[:-1]])
    if seed is None:
        # Reshards inside a loop and streams beside it tie once both are discounted, and these tests need each kind.
        search = Solver(problem, TARGET).with_discounts(Discounts(rounds=1, hidden_bytes=1))
        strategies = search.strategies(MemoryBudgetSearch(search).fastest.choice)
    else:
        strategies = random_strategies(problem, random.Random(seed))
    plain, overlapped = (partition(problem.sharded(strategies, TARGET)) for _ in range(2))
    overlap.overlap(overlapped, TARGET)
    bucket_reshards(overlapped)
    verify(overlapped, whole_paths=False)
    return plain, overlapped


def loops(program: Program) -> list[Control]:
    return [each for each in program.main.instructions if isinstance(each, Control) and each.bodies]


@pytest.mark.parametrize("seed", [None, *range(5)])
@pytest.mark.parametrize("case", CASES)
def test_the_answer_is_the_same(case, seed):
    function, arguments, _ = CASES[case]
    plain, overlapped = programs(case, seed)
    assert_all_close(run_poisoned(overlapped, arguments), run_on_one_device(function, arguments), 1e-4, outline(plain))


@pytest.mark.parametrize("case", ["scan", "reversed checkpointed scan"])
def test_stacks_of_weights_stream_in_and_their_gradients_stream_out(case):
    plain, overlapped = programs(case, None)
    forward, backward = loops(overlapped)
    arriving, leaving = (each for each in overlapped.main.instructions if isinstance(each, Stream))
    assert set(arriving.results) <= set(forward.operands) and backward.outflow is leaving
    assert traffic(overlapped, TARGET).sent_bytes == traffic(plain, TARGET).sent_bytes


def test_a_loops_own_reshards_come_ahead_and_go_behind():
    plain, overlapped = programs("scan that gathers", None)
    forward, backward = loops(overlapped)
    assert any(isinstance(each, AsyncStart) for each in forward.bodies[0].instructions)
    assert any(isinstance(each, AsyncStart) for each in backward.bodies[2].instructions)
    assert traffic(overlapped, TARGET).sent_bytes == traffic(plain, TARGET).sent_bytes


@pytest.mark.processes
@pytest.mark.parametrize("case", CASES)
def test_real_workers_get_the_answer_and_send_exactly_what_was_planned(case, monkeypatch):
    monkeypatch.setattr(streams, "MOST_SLABS", 3)  # Of five layers, so they are uneven.
    function, arguments, _ = CASES[case]
    with LocalPool() as workers:
        for seed in (None, 0, 1):
            program = programs(case, seed)[1]
            got = run_on_workers(program, arguments, TARGET, workers)
            assert_all_close(got, run_on_one_device(function, arguments), 1e-4, outline(program))
            assert workers.sent_bytes == traffic(program, TARGET).sent_bytes


@pytest.mark.processes
@pytest.mark.parametrize(("case", "kind"), [("scan", Stream), ("scan that gathers", AsyncStart)])
def test_a_bfloat16_gradient_leaves_in_float32_and_is_rounded_when_it_has_arrived(case, kind):
    function, arguments = CASES[case][0], [each.astype(jnp.bfloat16) for each in STACKS]
    program = programs(case, None, arguments)[1]
    starts = (each for each in program.main.walk() if type(each) is kind)
    assert any(old.type != new.type for each in starts for old, new in zip(each.operands, each.results, strict=True))
    with LocalPool() as workers:
        got = run_on_workers(program, arguments, TARGET, workers)
        assert workers.sent_bytes == traffic(program, TARGET).sent_bytes
    assert_all_close(got, run_on_one_device(function, arguments), 5e-2, outline(program))


def reverse_slabs(stream: Stream, program: Program) -> None:
    stream.slabs = stream.slabs[::-1]


def drop_a_slab(stream: Stream, program: Program) -> None:
    stream.slabs = stream.slabs[1:]


def return_unsent(stream: Stream, program: Program) -> None:
    program.main.results.append(stream.operands[0] if stream.is_outgoing else stream.results[0])


def disown(stream: Stream, program: Program) -> None:
    stream.is_outgoing = not stream.is_outgoing


@pytest.mark.parametrize("leaves", [False, True])
@pytest.mark.parametrize("spoil", [reverse_slabs, drop_a_slab, return_unsent, disown])
def test_the_verifier_rejects_a_stream_that_does_not_suit_its_loop(spoil, leaves):
    program = programs("scan", None)[1]
    spoil(
        next(each for each in program.main.walk() if isinstance(each, Stream) and each.is_outgoing == leaves), program
    )
    with pytest.raises(InvalidProgram, match=r"stream|before it is defined"):
        verify(program, whole_paths=False)


def test_products_run_while_an_unrolled_programs_transfers_travel():
    flying, products_in_flight = 0, []
    for instruction in programs("unrolled", None)[1].main.instructions:
        flying += isinstance(instruction, AsyncStart) - isinstance(instruction, AsyncDone)
        if isinstance(instruction, Compute) and instruction.rule.is_heavy:
            products_in_flight.append(flying > 0)
    assert np.mean(products_in_flight) > 0.5


def test_gradients_leave_as_they_are_made_however_many_are_needed_before_them():
    """The results ask for the first layer's gradient first, and the backward pass makes it last."""
    layers = 3 * async_reshards.LOOKAHEAD

    def loss(weights, x):
        return functools.reduce(lambda x, w: jnp.tanh(x @ w), weights, x).sum()

    arguments = [*[draw(WIDTH, WIDTH)] * layers, draw(BATCH, WIDTH)]
    whole = [P(None, None)] * layers
    problem = problem_of(lambda *all: jax.grad(loss)(all[:-1], all[-1]), arguments, MESH, [*whole, P("data")], whole)
    solver = Solver(problem, TARGET)
    program = partition(problem.sharded(solver.strategies(MemoryBudgetSearch(solver).fastest.choice), TARGET))
    overlap.overlap(program, TARGET)
    timeline = simulate(program, TARGET)
    assert timeline.seconds - timeline.busy_s(Lane.ARITHMETIC) < 0.5 * timeline.busy_s(Lane.BETWEEN)


def test_the_solver_discounts_a_stream_only_if_its_stack_is_not_split_by_layer():
    def resharding_s(split, discounts):
        stack = jax.ShapeDtypeStruct((6, WIDTH, WIDTH), np.float32)

        def layers(weights, x):
            return jax.lax.scan(lambda x, w: (x @ w, None), x, weights)[0]

        problem = problem_of(layers, [stack, draw(600, WIDTH)], MESH, [split, P("data")], [P("data")])
        solver = Solver(problem, TARGET).with_discounts(discounts)
        fastest = MemoryBudgetSearch(solver).fastest
        assert np.all(
            np.array(relaxed_edge_seconds(solver, fastest.choice))
            <= np.array(solver.measure(fastest.choice).edge_seconds) * (1 + 1e-9)
        )
        return fastest.reshard_seconds

    by_row = P(None, "data")
    assert resharding_s(by_row, Discounts(1, 0.5)) < 0.6 * resharding_s(by_row, Discounts(1, 1))
    assert resharding_s(P("data"), Discounts(1, 0.5)) > 0.75 * resharding_s(P("data"), Discounts(1, 1))


def test_the_verifier_rejects_a_result_that_is_used_before_it_has_arrived():
    program = programs("unrolled", None)[1]
    finish = next(each for each in program.main.instructions if isinstance(each, AsyncDone))
    user = next(each for each in program.main.instructions if finish.results[0] in each.operands)
    user.operands[user.operands.index(finish.results[0])] = finish.operands[0]
    with pytest.raises(InvalidProgram, match="before it is defined"):
        verify(program, whole_paths=False)

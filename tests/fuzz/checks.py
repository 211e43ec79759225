"""Defines the modes in which the fuzzer compiles and runs a case. Each must give the answer of one device."""

import functools
import math
import random
import warnings
from typing import Any
from unittest import mock

import jax
import numpy as np

import meshcut
from meshcut.backends.jax.virtual import poison_padding
from meshcut.compiler import Options, compile_function
from meshcut.hardware.target import Link, Target
from meshcut.ir import Region
from meshcut.ir.fingerprint import fingerprint
from meshcut.ir.keys import to_stored
from meshcut.ir.printer import print_region
from meshcut.passes import Pass
from meshcut.planner import Problem
from meshcut.sharding import ReduceOp
from meshcut.spmd import Array, Program, overlap
from tests.fuzz.cases import Case, precision
from tests.fuzz.draws import COMPLEX, INTEGERS, WIDE_FLOATS
from tests.fuzz.rewrites import rewrite_at_random
from tests.support import native, partitioned
from tests.support.interpreter import interpret

REWRITINGS = 8
"""How many rewritings of each program the mode "rewritten" draws. They share its tracing and its right answer."""
LARGE_OPS, FORCED_NODES = 200, 60
"""A rewritten program may have any size. In a large one, some nodes get random strategies and the rest the planner's.

Each random strategy adds up to 200 lines of StableHLO, and XLA does not finish with thousands of them.
"""


class NothingToRewrite(Exception):
    """No rewrite changes this program, so it does not count in a mode that rewrites."""


class NoReference(Exception):
    """JAX itself cannot run this case on one device, so it has no right answer and does not count."""


def forced(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs random strategies on virtual devices. Any valid strategies must give the right answer, however bad."""
    program = partitioned.forced_program(_problem(case), case.seed, _target(case), _overlaps(case))
    return partitioned.run_poisoned(program, case.arguments(), functools.partial(_perturb, case)), program


def planned(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs the planner's own choice on virtual devices, under no memory cap, a tight one or an impossible one."""
    program = partitioned.planned_program(_problem(case), _target(case), [None, 0.7, 0][case.seed % 3], _overlaps(case))
    return partitioned.run_poisoned(program, case.arguments(), functools.partial(_perturb, case)), program


def forced_native(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs random strategies on real workers of the CPU backend."""
    program = partitioned.forced_program(_problem(case), case.seed, _target(case), _overlaps(case))
    return native.run_on_workers(
        program, case.arguments(), _target(case), native.shared_workers("native"), functools.partial(_perturb, case)
    ), program


def compiled_native(case: Case, engine: str = "native") -> tuple[list[np.ndarray], Program]:
    """Runs exactly what a user would get, with no padding poisoned.

    Poisoning keeps operations apart, which can hide what XLA does when it fuses them.
    """
    options = Options(target=_target(case), engine=engine, cache=False)
    compiled = compile_function(case.function, case.arguments(), case.mesh, case.shardings, case.out_shardings, options)
    native.shared_workers(engine).load(compiled.bundle)
    return native.shared_workers(engine).call([to_stored(argument) for argument in case.arguments()]), compiled.program


def compiled_jax(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs exactly what a user of the XLA backend would get."""
    return compiled_native(case, "jax")


def forced_unpoisoned(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs random strategies on virtual devices, and lets XLA fuse the operations."""
    program = partitioned.forced_program(_problem(case), case.seed, _target(case), _overlaps(case))
    return partitioned.run_poisoned(program, case.arguments(), None), program


def stand_in(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs `meshcut.jit` on a JAX mesh twice, since the second call goes through JAX's C++ dispatcher alone.

    The devices are shuffled, some arguments are donated, and some start on the mesh in a sharding of their own.
    """
    rng = random.Random(f"stand-in {case.seed}")
    devices = rng.sample(jax.devices(), math.prod(case.mesh.values()))
    mesh = jax.sharding.Mesh(np.reshape(devices, list(case.mesh.values())), tuple(case.mesh))
    placements = [rng.choice([None, _even_sharding(each.shape, mesh, rng)]) for each in case.arguments()]
    donated = [number for number in range(len(placements)) if rng.random() < 0.5]
    function = meshcut.jit(
        case.function, mesh, case.shardings, case.out_shardings, donate_argnums=donated, target=_target(case)
    )

    def arguments() -> list[Any]:
        pairs = zip(case.arguments(), placements, strict=True)
        return [jax.device_put(each, sharding, may_alias=False) if sharding else each for each, sharding in pairs]

    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*does not divide|Some donated buffers")
        first, second = (
            [np.asarray(to_stored(each)) for each in jax.tree.leaves(function(*arguments()))] for _ in range(2)
        )
    assert [each.tobytes() for each in first] == [each.tobytes() for each in second]
    return second, function.plan(*arguments()).compiled.program


def _even_sharding(shape: tuple[int, ...], mesh: jax.sharding.Mesh, rng: random.Random) -> jax.NamedSharding:
    axes = rng.sample([*mesh.axis_names, *[None] * len(shape)], len(shape))
    dividing = (axis if axis and size % mesh.shape[axis] == 0 else None for axis, size in zip(axes, shape, strict=True))
    return jax.NamedSharding(mesh, jax.P(*dividing))


def rewritten_forced(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs random rewrites, and then random strategies, on virtual devices."""
    problem = _rewritten_problem(case)
    is_large = sum(node.op is not None and node.op.name != "reshard_point" for node in problem.nodes) > LARGE_OPS
    count = FORCED_NODES if is_large else len(problem.nodes)
    program = partitioned.partly_forced_program(problem, case.seed, count, _target(case), _overlaps(case))
    return partitioned.run_poisoned(program, case.arguments(), functools.partial(_perturb, case)), program


def rewritten_native(case: Case) -> tuple[list[np.ndarray], Program]:
    """Runs random rewrites, with the planner's own strategies, on real workers of the CPU backend."""
    program = partitioned.planned_program(_rewritten_problem(case), _target(case), None, _overlaps(case))
    return native.run_on_workers(program, case.arguments(), _target(case), native.shared_workers("native")), program


_AS_WRITTEN = (forced, forced_unpoisoned, planned, forced_native, compiled_native, compiled_jax, stand_in)
_RUNNERS = {mode.__name__: mode for mode in (*_AS_WRITTEN, rewritten_forced, rewritten_native)}
MODES = (*_RUNNERS, "rewritten")


def check(case: Case, mode: str) -> None:
    """Asserts that a case gives the answer of one device in the named mode."""
    with precision(case.has_64_bits):
        try:
            wanted = partitioned.run_on_one_device(case.every_value, case.arguments())
        except Exception as error:
            raise NoReference from error
        case.rewritings.clear()
        if mode == "rewritten":
            return _check_without_a_mesh(case, wanted)
        # Among arrays as small as these, there would be no room to overlap.
        with mock.patch.object(overlap, "MEMORY_FRACTION", 2):
            got, program = _RUNNERS[mode](case)
        case.assert_right(got, wanted, "\n".join([*map(repr, case.rewritings), partitioned.outline(program)]))


def _perturb(case: Case, backend: Any, array: Array, block: jax.Array) -> jax.Array:
    """Poisons a block's padding, and moves 1 from one term of a partial sum to another.

    Only a truly linear operation does not notice the move. It is exact only among whole numbers, of which narrow floats
    have too few to spare, so those are left alone.
    """
    is_rounded = any(var.epsilon for step in case.draws.steps for var in step.results)
    shifted = INTEGERS if is_rounded else INTEGERS + WIDE_FLOATS + COMPLEX
    if array.sharding.reduce_op is ReduceOp.SUM and array.type.dtype in shifted:
        for sub_axis in array.sharding.partial:
            place = sub_axis.coordinate(backend.rank())
            block += (place == 0).astype(block.dtype) - (place == 1).astype(block.dtype)
    return poison_padding(backend, array, block)


def _problem(case: Case) -> Problem:
    keeps_activations = random.Random(f"keep {case.seed}").choice([False, True])
    return partitioned.problem_of(
        case.function, case.arguments(), case.mesh, case.shardings, case.out_shardings, keeps_activations
    )


def _check_without_a_mesh(case: Case, wanted: list[np.ndarray]) -> None:
    """Interprets several random rewritings of the program on one device. This is the quickest test of the passes."""
    graph, rng = partitioned.graph_of(case.function, case.arguments()), random.Random(case.seed)
    seen = set()
    for _ in range(REWRITINGS):
        rewritten, applied = rewrite_at_random(graph, rng)
        if applied and fingerprint(rewritten) not in seen:
            seen.add(fingerprint(rewritten))
            case.rewritings.append(applied)
            got = partitioned.run_on_one_device(functools.partial(interpret, rewritten), case.arguments())
            case.assert_right(got, wanted, f"{applied}\n{print_region(rewritten)}")
    if not seen:
        raise NothingToRewrite


def draw_rewrites(case: Case) -> tuple[Region, list[Pass]]:
    """Returns the graph that the modes which rewrite on a mesh will run, and the rewrites that made it."""
    return rewrite_at_random(partitioned.graph_of(case.function, case.arguments()), random.Random(case.seed))


def _rewritten_problem(case: Case) -> Problem:
    graph, applied = draw_rewrites(case)
    if not applied:
        raise NothingToRewrite
    case.rewritings.append(applied)
    return partitioned.problem_for(graph, case.mesh, case.shardings, case.out_shardings)


def _overlaps(case: Case) -> bool:
    return random.Random(f"overlap {case.seed}").random() < 0.5


def _target(case: Case) -> Target:
    """Draws odd hardware. With realistic figures, arrays as small as these would be replicated."""
    rng = random.Random(case.seed)
    latency_s, flops_per_s = rng.choice([0, 0, 5e-6]), rng.choice([1e4, 1e7, 1e11])
    return Target(rng.choice([1, 2, 4, 6]), Link(1e9, latency_s), Link(1e8, latency_s), flops_per_s, flops_per_s / 5)

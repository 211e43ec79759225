"""Runs any JAX function partitioned, with all padding poisoned, and compares it with one device.

    assert_matches_one_device(lambda x, w: x @ w, x, w)                   # under random strategies, however bad
    assert_matches_one_device(f, x, mesh={"a": 5}, shardings=[P("a")])      # the same, with x's sharding given
    assert_planned_matches(f, x, mesh={"a": 5}, shardings=[P("a")])         # as the real planner would run it

Arguments are arrays (typed keys too), and results may be any pytree.
"""

import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec

from meshcut.backends.jax.virtual import Disturb, VirtualMesh, poison_padding
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.hardware.target import Target
from meshcut.ir import Region, Spec
from meshcut.ir.keys import to_stored
from meshcut.jax_compat import KEEPS_NANS
from meshcut.passes import AddReshardPoints, KeepActivations, Simplify, run_passes
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.planner import Boundary, Constraint, Problem
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.propagation import propagate
from meshcut.planner.solver import Solver
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy, decomposition_for
from meshcut.sharding import Mesh
from meshcut.spmd import Program
from meshcut.spmd.lowering import lower
from tests.support.reference import call_on_one_device
from tests.support.strategies import random_strategies

Shardings = Sequence[PartitionSpec | None] | None
"""One for each array. None leaves it open."""

AWKWARD_MESH = {"x": 2, "y": 3, "z": 2}
QUICK = {"mesh": {"x": 3, "y": 2}, "seeds": range(2)}
"""Options for library calls that become dozens of operations, each of which is then resharded at random."""
QUICK_COMPILE = KEEPS_NANS | {
    "xla_backend_optimization_level": 0,
    "xla_llvm_disable_expensive_passes": True,
    "xla_cpu_parallel_codegen_split_count": 1,
    "xla_allow_excess_precision": False,  # Or where a narrow float is rounded would depend on what XLA fuses.
}
if jax.__version_info__ < (0, 11):
    QUICK_COMPILE["xla_cpu_use_fusion_emitters"] = False  # Later releases have only the slower emitters.


def problem_of(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    shardings: Shardings = None,
    out_shardings: Shardings = None,
    keeps_activations: bool = False,
) -> Problem:
    graph = graph_of(function, arguments)
    kept = tuple(range(len(find_recomputations(graph)))) if keeps_activations else ()
    return problem_for(run_passes(graph, [KeepActivations(kept)]), mesh, shardings, out_shardings)


def graph_of(function: Callable[..., Any], arguments: Sequence[Any]) -> Region:
    return run_passes(import_jaxpr(jax.make_jaxpr(function)(*arguments), decomposition_for), [Simplify()])


def problem_for(graph: Region, mesh: Mapping[str, int], shardings: Shardings, out_shardings: Shardings) -> Problem:
    graph, grid = run_passes(graph, [AddReshardPoints()]), Mesh.of(mesh)

    def constraints(values: Sequence[Any], specs: Shardings) -> list[Constraint]:
        parsed = [
            Spec.open(value.rank) if spec is None else Spec.parse(spec, value.rank, "a test's array")
            for value, spec in zip(values, specs or [None] * len(values), strict=True)
        ]
        return [Constraint(spec.resolve(grid, "a test's array")) for spec in parsed]

    return Problem(
        graph, Boundary(constraints(graph.params, shardings), constraints(graph.results, out_shardings)), grid
    )


def forced_program(problem: Problem, seed: int, target: Target = Target(), overlaps: bool = False) -> Program:
    return _program(problem, random_strategies(problem, random.Random(seed)), target, overlaps)


def partly_forced_program(problem: Problem, seed: int, count: int, target: Target, overlaps: bool) -> Program:
    """Gives random strategies to `count` nodes, in a few runs of neighbours, and the planner's to any others."""
    rng, solver = random.Random(seed), Solver(problem, target)
    strategies, size = random_strategies(problem, rng), len(problem.nodes)
    if size > count:
        forced = {(start + step) % size for start in rng.sample(range(size), 10) for step in range(count // 10)}
        planned = solver.strategies(MemoryBudgetSearch(solver).fastest.choice)
        strategies = [strategies[node] if node in forced else planned[node] for node in range(size)]
    return _program(problem, strategies, target, overlaps)


def one_factor_program(problem: Problem, names: Sequence[str], factor: int) -> Program:
    """Splits only the operations with these names, each along one of its factors and over the whole mesh if it can."""
    strategies = [tuple(sub_axes or () for sub_axes in node.required) for node in problem.nodes]
    for index, node in enumerate(problem.nodes):
        if node.op and node.op.name in names:
            slot, sub_axes = factor % len(node.rule.factors), problem.mesh.sub_axes
            choices = [sub_axes, *((each,) for each in sub_axes), ()]
            splits = [(*strategies[index][:slot], each, *strategies[index][slot + 1 :]) for each in choices]
            strategies[index] = next(each for each in splits if is_valid(node.rule, each))
    return _program(problem, strategies, Target(), overlaps=False)


def propagated_program(problem: Problem) -> Program:
    """Follows the annotations wherever the rules allow, however little it pays to split such small arrays."""
    annotated = [index for index, node in enumerate(problem.nodes) if any(node.required)]
    return _program(problem, propagate(problem.nodes, problem.edges, [annotated]), Target(), overlaps=False)


def deferring_program(problem: Problem) -> Program:
    """Splits only the first operation, and carries its partial sum through every later one that claims to be linear."""
    strategies = [tuple(sub_axes or () for sub_axes in node.required) for node in problem.nodes]
    (first, *later) = (index for index, node in enumerate(problem.nodes) if node.op)
    strategies[first] = propagate(problem.nodes, problem.edges, [range(len(strategies))])[first]
    for index in later:
        node = problem.nodes[index]
        for edge in (edge for edge in problem.edges if edge.consumer == index):
            made = problem.nodes[edge.producer].rule.ports[edge.producer_port].sharding(strategies[edge.producer])
            if made.partial and (slots := node.rule.ports[edge.consumer_port].partial):
                strategies[index] = tuple(
                    made.partial if slot == slots[0] else () for slot in range(len(node.required))
                )
    return _program(problem, strategies, Target(), overlaps=False)


def planned_program(
    problem: Problem, target: Target = Target(), memory_share: float | None = None, overlaps: bool = False
) -> Program:
    """With a cap of `memory_share` times what the fastest plan needs, or as near to that as the planner can get."""
    search = MemoryBudgetSearch(Solver(problem, target))
    solution = search.within(memory_share and memory_share * search.fastest.peak_bytes)
    return _program(problem, search.solver.strategies(solution.choice), target, overlaps)


def _program(problem: Problem, strategies: Sequence[Strategy], target: Target, overlaps: bool) -> Program:
    return lower(problem.sharded(strategies, target), overlaps)


def run_poisoned(
    program: Program, arguments: Sequence[Any], disturb: Disturb | None = poison_padding
) -> list[np.ndarray]:
    return VirtualMesh(program, disturb, QUICK_COMPILE)(*map(to_stored, arguments))


def run_on_one_device(function: Callable[..., Any], arguments: Sequence[Any]) -> list[np.ndarray]:
    results = call_on_one_device(function, arguments, QUICK_COMPILE)
    return [np.asarray(to_stored(result)) for result in jax.tree.leaves(results)]


def assert_matches_one_device(
    function: Callable[..., Any],
    *arguments: Any,
    mesh: Mapping[str, int] = AWKWARD_MESH,
    shardings: Shardings = None,
    out_shardings: Shardings = None,
    seeds: Iterable[int] = range(4),
    rtol: float | None = None,
) -> None:
    wanted, problem = (
        run_on_one_device(function, arguments),
        problem_of(function, arguments, mesh, shardings, out_shardings),
    )
    assert not problem.unsplit, f"no rule for {[op.name for op in problem.unsplit]}"
    for seed in seeds:
        program = forced_program(problem, seed)
        assert_all_close(run_poisoned(program, arguments), wanted, rtol, f"seed {seed}\n{outline(program)}")


def assert_planned_matches(
    function: Callable[..., Any],
    *arguments: Any,
    mesh: Mapping[str, int] = AWKWARD_MESH,
    shardings: Shardings = None,
    out_shardings: Shardings = None,
    rtol: float | None = None,
) -> None:
    program = planned_program(problem_of(function, arguments, mesh, shardings, out_shardings))
    assert_all_close(run_poisoned(program, arguments), run_on_one_device(function, arguments), rtol, outline(program))


def assert_all_close(got: Sequence[np.ndarray], wanted: Sequence[np.ndarray], rtol: float | None, story: str) -> None:
    """Integers exactly. Floats to within `rtol` of the largest element, or by default to a few roundings of it."""
    for index, (one, other) in enumerate(zip(got, wanted, strict=True)):
        message = f"result {index}, {story}"
        assert (one.shape, one.dtype) == (other.shape, other.dtype), message
        if not jnp.issubdtype(other.dtype, jnp.inexact):
            np.testing.assert_array_equal(one, other, message)
            continue
        relative = (
            (4 if other.dtype.itemsize < 4 else 128) * float(jnp.finfo(other.dtype).eps) if rtol is None else rtol
        )
        one, other = (array.astype(np.complex128 if array.dtype.kind == "c" else np.float64) for array in (one, other))
        largest = np.abs(other[np.isfinite(other)]).max(initial=0)
        np.testing.assert_allclose(one, other, rtol=0, atol=relative * largest, err_msg=message)


def without_complex_infinities(array: np.ndarray) -> np.ndarray:
    """Makes NaN of every complex number that is not finite. Which of its parts is infinite depends on the formula."""
    return np.where(np.isfinite(array), array, np.nan).astype(array.dtype) if array.dtype.kind == "c" else array


def outline(program: Program) -> str:
    lines = [f"mesh {program.mesh}: ({', '.join(map(str, program.main.params))})"]
    for instruction in program.main.walk():
        name = instruction.op.name if hasattr(instruction, "op") else type(instruction).__name__.lower()
        results, operands = (", ".join(map(str, arrays)) for arrays in (instruction.results, instruction.operands))
        lines.append(f"  {results} = {name}({operands})")
    return "\n".join(lines)

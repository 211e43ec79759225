"""Choices about the mesh itself: its shape for a given number of devices, and which axis lies inside machines."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import pairwise

from meshcut.compiler.options import Options
from meshcut.errors import BadInput
from meshcut.frontend import JobSpec, load_job
from meshcut.frontend.trace import Function, axes_named_by, trace_job
from meshcut.planner import Problem
from meshcut.planner.memory_budget import QUICK, MemoryBudgetSearch
from meshcut.planner.solver import Search
from meshcut.sharding import Mesh
from meshcut.sharding.mesh import prime_factors
from meshcut.target import Target

OWN_AXIS = "devices"
PLACEMENT_MARGIN = 1.2
"""Another placement must beat the mesh's own order by more than a quick search can be out."""


def choose_mesh(spec: JobSpec, devices: int, options: Options = Options()) -> dict[str, int]:
    """The planner uses parts of axes freely, so the shape only decides what the annotations mean."""
    if devices < 1:
        raise BadInput(f"There cannot be {devices} devices. Ask for 1 or more.")
    job = load_job(spec, Mesh.of({OWN_AXIS: devices}).sizes)
    axes = axes_named_by(job) or [OWN_AXIS]
    step = trace_job(replace(job, mesh=dict.fromkeys(axes, 1) | {axes[0]: devices}))["step"]
    constrained = [axis for op in step.graph.walk() if op.name == "constrain" for axis in op.params["spec"].axes]
    axes = list(dict.fromkeys([*axes_named_by(job), *constrained])) or [OWN_AXIS]
    cap_bytes = options.cap_bytes(job.memory_per_device)

    # The leading axis of the batch starts with every device. Primes then move between axes while that helps.
    best = Mesh.of(dict.fromkeys(axes, 1) | {axes[0]: devices})
    scores: dict[Mesh, tuple[float, float]] = {}
    while len(axes) > 1 and (untried := [mesh for mesh in _near(best) if mesh not in scores]):
        with ThreadPoolExecutor(4) as pool:
            found = pool.map(lambda mesh: _score(step, mesh, options.target, cap_bytes), untried)
            scores.update(zip(untried, found, strict=True))
        best = min(scores, key=scores.__getitem__)
    return best.sizes


def placed(problem: Problem, target: Target) -> Target:
    """Decides which axis is packed into machines, unless the user has."""
    choices = [replace(target, inner_axis=name) for name, size in problem.mesh.axes if size > 1]
    distinct = {each.inside_sub_axes(problem.mesh): each for each in (*choices, target)}
    if target.inner_axis or len(distinct) == 1:
        return target

    def seconds(each: Target) -> float:
        return MemoryBudgetSearch(Search(problem, each), QUICK).fastest.seconds * (
            1 if each is target else PLACEMENT_MARGIN
        )

    return min(distinct.values(), key=seconds)


def _near(mesh: Mesh) -> Iterator[Mesh]:
    yield mesh
    for giver, size in mesh.axes:
        primes = prime_factors(size)
        for taker in (name for name in mesh.sizes if name != giver):
            for amount in dict.fromkeys([*primes, *(a * b for a, b in pairwise(primes))]):
                yield Mesh.of(mesh.sizes | {giver: size // amount, taker: mesh.sizes[taker] * amount})


def _score(step: Function, mesh: Mesh, target: Target, cap_bytes: int | None) -> tuple[float, float]:
    solution = MemoryBudgetSearch(Search(step.problem(mesh), target), QUICK).within(cap_bytes)
    return max(solution.peak_bytes, cap_bytes) if cap_bytes else 0, solution.seconds

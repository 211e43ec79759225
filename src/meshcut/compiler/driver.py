"""The compiler on one page: trace, plan, partition, build, certify; and again if the result is over the cap."""

import gc
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

from meshcut.backends.interface import engine_named
from meshcut.compiler import cache
from meshcut.compiler.building import Builder, Built
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.options import Options
from meshcut.compiler.plan_file import PlanFile
from meshcut.compiler.planning import Planner, replayed
from meshcut.compiler.refusal import refusal
from meshcut.frontend import Job
from meshcut.frontend.trace import Function, trace_function, trace_job
from meshcut.sharding import Mesh

MOST_ATTEMPTS = 5
FIRST_BUDGET_SHARE = 0.85
"""Of the cap, for the planner's estimate. The rest is for what it cannot see: scratch, buffers, XLA's own choices."""
UNDERUSED_SHARE = 0.9


@contextmanager
def _without_garbage_collection() -> Iterator[None]:
    """A large graph is millions of objects that all live to the end, so scanning them again and again is wasted."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@_without_garbage_collection()
def compile_job(job: Job, options: Options = Options()) -> Compiled:
    return _compile(trace_job(job), Mesh.of(job.mesh), options.cap_bytes(job.memory_per_device), options)


def compile_function(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    in_shardings: Any = None,
    out_shardings: Any = None,
    options: Options = Options(),
) -> Compiled:
    traced = trace_function(function, arguments, mesh, in_shardings, out_shardings)
    return _compile({"call": traced}, Mesh.of(mesh), options.cap_bytes(), options)


def _compile(functions: dict[str, Function], mesh: Mesh, cap_bytes: int | None, options: Options) -> Compiled:
    engine = engine_named(options.engine)
    numerics = options.numerics or engine.detect_numerics()
    described = {name: (each.fingerprint, each.inputs, each.outputs) for name, each in functions.items()}
    key = cache.key_for(described, mesh, cap_bytes, replace(options, memory=None, numerics=numerics))
    uses_cache = options.cache and all(cache.can_hold(each.graph) for each in functions.values())
    if uses_cache and (entry := cache.load(key)):
        text = entry.plan_file
        return Compiled(entry.bundle, text, cap_bytes, lambda: replayed(functions, mesh, PlanFile.decode(text)))

    engine.warm_up(numerics, len(functions))
    builder = Builder(functions, options.engine, numerics, cap_bytes)
    if options.replay is not None:
        built = builder.build(replayed(functions, mesh, PlanFile.decode(options.replay)))
    else:
        built = _fastest_that_fits(Planner(functions, mesh, options.target), builder, cap_bytes)
    if cap_bytes is not None and built.bundle.peak_bytes > cap_bytes:
        raise refusal(built, cap_bytes)

    plan_file = PlanFile.of(built.functions).encode()
    if uses_cache:
        cache.store(cache.Entry(key, built.bundle, plan_file))
    return Compiled(built.bundle, plan_file, cap_bytes, lambda: built.functions)


def _fastest_that_fits(planner: Planner, builder: Builder, cap_bytes: int | None) -> Built:
    """Or the smallest that was found. The planner only estimates memory; a built executable proves it."""
    if cap_bytes is None:
        return builder.build(planner.within(None)[0])
    budget_bytes, previous_bytes, tried = FIRST_BUDGET_SHARE * cap_bytes, float("inf"), list[Built]()
    for attempt in range(1, MOST_ATTEMPTS + 1):
        functions, estimated_bytes = planner.within(budget_bytes if attempt < MOST_ATTEMPTS else 0)
        if estimated_bytes >= previous_bytes:
            break
        built = builder.build(functions)
        # The budget at which the estimate, as far out as it was this time, would just meet the cap.
        exact_bytes = estimated_bytes * cap_bytes / built.bundle.peak_bytes
        if built.bundle.peak_bytes <= cap_bytes:
            return built if tried else _using_the_room(built, planner, builder, exact_bytes, cap_bytes)
        tried.append(built)
        budget_bytes, previous_bytes = exact_bytes * (1 - 0.04 * attempt**2), estimated_bytes
    if any(each.overlaps for each in tried[-1].functions.values()):
        tried.append(builder.build({name: replace(each, overlaps=False) for name, each in tried[-1].functions.items()}))
    # The estimate may have steered the wrong way, and a cap that the plan with no cap meets must never be refused.
    tried.append(builder.build(planner.within(None)[0]))
    return min(tried, key=lambda built: built.bundle.peak_bytes)


def _using_the_room(built: Built, planner: Planner, builder: Builder, exact_bytes: float, cap_bytes: int) -> Built:
    """The first budget is cautious. If it held the planner back and much of the cap is unused, try once more."""
    if built.bundle.peak_bytes > UNDERUSED_SHARE * cap_bytes or not planner.is_held_back(
        FIRST_BUDGET_SHARE * cap_bytes
    ):
        return built
    bolder = builder.build(planner.within(0.97 * exact_bytes)[0])
    is_better = bolder.bundle.predicted_step_s < built.bundle.predicted_step_s
    return bolder if is_better and bolder.bundle.peak_bytes <= cap_bytes else built

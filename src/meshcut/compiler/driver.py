"""Runs the compiler from start to end.

    job --frontend/--> graphs --search.py--> candidate --spmd/--> per-device program --backends/--> bundle
                                   ^                                                       |
                                   +------------- again, if it is over the cap ------------+

A stored plan skips the search, and a cached bundle skips the backend too.
"""

import logging
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec

from meshcut.backends import xla_options
from meshcut.backends.interface import BuildingBackend
from meshcut.backends.registry import backend_for
from meshcut.compiler import cache
from meshcut.compiler.building import Builder, Built, plan_hash
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.kernel_trials import with_tried_kernels
from meshcut.compiler.mesh_search import MeshSearch
from meshcut.compiler.options import Options, round_down
from meshcut.compiler.plan_file import PlanDoesNotApply, PlanFile
from meshcut.compiler.planned_function import PlannedFunction, main_name
from meshcut.compiler.refusal import refusal
from meshcut.compiler.request import Request
from meshcut.compiler.search import search
from meshcut.compiler.state_size import refusing_hopeless_state
from meshcut.errors import BadInput, DoesNotFit
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.trace import import_job, simplified, trace_function, trace_job
from meshcut.hardware.target import Accelerator
from meshcut.ir.settings import own_settings
from meshcut.job import Job, JobSpec, as_target
from meshcut.passes.base import sharing_work
from meshcut.passes.faults import with_steady_faults
from meshcut.sharding import Mesh
from meshcut.system.garbage import without_garbage_collection

logger = logging.getLogger(__name__)


@without_garbage_collection()
def compile_job(job: Job, options: Options = Options()) -> Compiled:
    """Compiles a job's `init`, `step` and `evaluate`. Raises DoesNotFit if no plan stays under the memory cap."""
    options = _settled(options)
    with as_target(options.target.accelerator), refusing_hopeless_state(job, options):
        functions = trace_job(job, options.ignore_constraints, options.target.platform, frozenset(options.loaded))
    return _compile(functions, Mesh.of(job.mesh), options.cap_bytes(job.memory_per_device), options)


@without_garbage_collection()
def compile_to_run(job: Job, options: Options) -> Compiled:
    """Is `compile_job` for a caller that needs only the bundle and the plan file, so a cache hit runs no pass.

    It also leaves a shortcut for the resume, which will ask for the same bundle by its plan and numerics. If this
    machine has a GPU of the target's kind, the kernels are tried on it.
    """
    return with_tried_kernels(partial(_compile_to_run, job), _settled(options))


def _compile_to_run(job: Job, options: Options) -> Compiled:
    mesh = Mesh.of(job.mesh)
    cap_bytes = options.cap_bytes(job.memory_per_device)
    with as_target(options.target.accelerator), refusing_hopeless_state(job, options):
        imported = import_job(
            job, options.ignore_constraints, options.target.platform, frozenset(options.loaded), options.saved
        )
    shortcuts = cache.Shortcuts(imported) if options.cache else None
    trained_bytes = _trained_bytes(imported["step"])

    def the_long_way() -> Compiled:
        functions = {name: simplified(each) for name, each in imported.items()}
        compiled = _compile(functions, mesh, cap_bytes, options)
        if shortcuts and (key := _key(functions, mesh, cap_bytes, options)):
            resumed = _settled(replace(options, replay=compiled.plan_file, numerics=compiled.bundle.numerics))
            for each in (options, resumed):
                shortcuts.store(_request(mesh, cap_bytes, each), key, compiled.bundle)
        return compiled

    if shortcuts and (entry := shortcuts.follow(_request(mesh, cap_bytes, options))):
        shapes = {name: each.result_shapes for name, each in imported.items()}
        compiled = Compiled(entry.bundle, entry.plan_file, cap_bytes, lambda: the_long_way().functions, shapes)
    else:
        compiled = the_long_way()
    return replace(compiled, trained_bytes=trained_bytes)


def _trained_bytes(step: TracedFunction) -> int:
    of_batch = {step.graph.params[position] for position in step.batch}
    for op in step.graph.ops:
        if not of_batch.isdisjoint(op.operands):
            of_batch.update(op.results)
    return sum(value.type.bytes for value in step.graph.results[: step.carried] if value in of_batch)


@without_garbage_collection()
def is_plan_for(plan_file: bytes, job: Job, ignore_constraints: bool, with_evaluations: bool = False) -> bool:
    """Returns whether a job traces to the very program that a stored plan was made for."""
    plan = PlanFile.decode(plan_file)
    with as_target(plan.target.accelerator):
        return not plan.changed_among(trace_job(job, ignore_constraints, plan.target.platform), with_evaluations)


def job_on_best_mesh(spec: JobSpec, devices: int, options: Options = Options()) -> Job:
    """Builds a job for the mesh of this many devices that plans fastest within its cap.

    If the job does not fit on that mesh after all, it takes the one that needs least memory. That does not depend
    on the cap, so neither does the size that a refusal then quotes.
    """
    meshes = MeshSearch(spec, devices, options)
    fastest = meshes.job_on(meshes.best(meshes.cap_bytes))
    if meshes.cap_bytes is None or not meshes.has_choice:
        return fastest
    try:
        compile_job(fastest, options)  # The caller's own compilation then comes from the cache.
    except DoesNotFit:
        return meshes.job_on(meshes.best(cap_bytes=1))
    return fastest


def compile_function(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    in_shardings: Any = None,
    out_shardings: Any = None,
    options: Options = Options(),
) -> Compiled:
    """Compiles a plain function for the shapes of `arguments`. In the bundle it is named "call"."""
    options = _settled(options)
    shardings, platform = (in_shardings, out_shardings), options.target.platform
    with as_target(options.target.accelerator):
        traced = trace_function(function, arguments, mesh, *shardings, options.ignore_constraints, platform)
    return _compile({"call": traced}, Mesh.of(mesh), options.cap_bytes(), options)


@without_garbage_collection()
def compile_for_jax_arrays(
    traced: TracedFunction, mesh: Mesh, options: Options, backend: BuildingBackend, host_state: tuple[int, ...]
) -> Compiled:
    """Compiles a plain function whose arguments and results are `jax.Array`s, with a backend of the caller's own.

    `host_state` lists the leaves of the state whose shardings are to be chosen, since no device holds them yet.
    """
    builder = partial(Builder, {"call": traced}, "jax", backend, {}, options.cap_bytes())
    return with_steady_faults(lambda: _search(builder(), mesh, options, True, host_state))[0]


def accelerator_of(options: Options) -> Accelerator | None:
    """Returns the kind of device that the options compile for, which a stored plan may decide."""
    return _settled(options).target.accelerator


def _settled(options: Options) -> Options:
    """Returns the options with the target of the stored plan, if there is one, and with the engine that it needs."""
    target = options.target if options.replay is None else PlanFile.decode(options.replay).target
    if (asked := options.target.accelerator) and asked != target.accelerator:
        stored = target.accelerator.name if target.accelerator else "CPUs"
        raise PlanDoesNotApply(f"The stored plan is for {stored}, and not for this {asked.name}.")
    if options.target.attention not in ("auto", target.attention):
        raise PlanDoesNotApply(f"The stored plan is for --attention {target.attention}.")
    return replace(options, target=target, engine="jax" if target.accelerator else options.engine)


def _compile(functions: dict[str, TracedFunction], mesh: Mesh, cap_bytes: int | None, options: Options) -> Compiled:
    key = _key(functions, mesh, cap_bytes, options)
    if key and (compiled := _from_cache(key, functions, mesh, cap_bytes)):
        return compiled

    backend, numerics = backend_for(options.engine, options.target), _numerics(options)
    backend.platform.warm_up(numerics, len(functions))
    compiled, is_clean = with_steady_faults(
        lambda: _search(Builder(functions, options.engine, backend, numerics, cap_bytes), mesh, options)
    )
    if key and is_clean:
        cache.store(cache.Entry(key, compiled.bundle, compiled.plan_file))
    return compiled


def _key(functions: dict[str, TracedFunction], mesh: Mesh, cap_bytes: int | None, options: Options) -> str | None:
    with own_settings():
        return cache.key_for(functions, _request(mesh, cap_bytes, options)) if options.cache else None


def _request(mesh: Mesh, cap_bytes: int | None, options: Options) -> object:
    """Returns everything besides the functions that decides the bundle. A stored plan overrides the search's flags."""
    deciding = replace(options, memory=None, numerics=dict(sorted(_numerics(options).items())), loaded=())
    if options.replay is not None:
        deciding = replace(deciding, as_written=False, microbatches=None, stages=None)
    return backend_for(options.engine, options.target).platform.compiler_identity(), mesh, cap_bytes, deciding


def _numerics(options: Options) -> dict[str, str]:
    platform = backend_for(options.engine, options.target).platform
    return xla_options.without_options(options.numerics or platform.detect_numerics()) | _own_numerics(options)


def _own_numerics(options: Options) -> dict[str, str]:
    """Returns the user's options for XLA as numerics, since they can change the bits."""
    if options.xla_options and not options.target.accelerator:
        raise BadInput(
            f"XLA's option {options.xla_options[0][0]} cannot be set for CPU workers, whose bits and memory bounds "
            "depend on Meshcut's own options. Leave it out, or add a --target such as h100."
        )
    return xla_options.as_numerics(dict(options.xla_options))


def _from_cache(key: str, functions: dict[str, TracedFunction], mesh: Mesh, cap_bytes: int | None) -> Compiled | None:
    """Returns a cached compilation, unless its plan fails to give the very program that its bundle was built from."""
    if not (entry := cache.load(key)):
        return None
    try:
        planned = PlanFile.decode(entry.plan_file).replay(functions, mesh)
    except BadInput as error:
        logger.debug("The cached plan is not used: %s", error)
        return None
    if plan_hash(planned) != entry.bundle.plan_hash:
        logger.debug("The cached plan is not used, because it gives another program")
        return None
    # The key ignores where the code was written, so the stored sentences may name other lines, or another job's file.
    main = planned[main_name(planned)]
    with own_settings(main.function.settings):
        bundle = msgspec.structs.replace(entry.bundle, rewrites=tuple(main.describe_rewrites()))
    return Compiled(bundle, entry.plan_file, cap_bytes, lambda: planned)


def _search(
    builder: Builder, mesh: Mesh, options: Options, names_boundary: bool = False, host_state: tuple[int, ...] = ()
) -> Compiled:
    function, cap_bytes = builder.traced[main_name(builder.traced)], builder.cap_bytes
    request = Request(function, mesh, options, names_boundary, host_state)
    with own_settings(function.settings), sharing_work():
        if options.replay is None:
            built = search(request, builder)
        else:
            built = _build_again(builder, PlanFile.decode(options.replay).replay(builder.traced, mesh))
        if cap_bytes is not None and built.bundle.peak_bytes > cap_bytes:
            raise refusal(built, cap_bytes, request, builder)
        return Compiled(built.bundle, PlanFile.of(built.functions).encode(), cap_bytes, lambda: built.functions)


def _build_again(builder: Builder, planned: dict[str, PlannedFunction]) -> Built:
    """Builds a stored plan in each of the ways that a search may have, until one fits."""
    main = planned[main_name(planned)]
    unpipelined, round_bytes = (
        builder.without_pipelining(main.target),
        builder.cap_bytes and round_down(builder.cap_bytes),
    )
    builds = []
    ways = builder.with_room(round_bytes), builder, unpipelined.with_room(round_bytes)
    for each in (*ways, unpipelined.with_room(main.estimated_bytes)):
        builds.append(each.build_planned(planned))
        if builder.cap_bytes is None or builds[-1].bundle.peak_bytes <= builder.cap_bytes:
            break
    return min(builds, key=lambda each: each.bundle.peak_bytes)

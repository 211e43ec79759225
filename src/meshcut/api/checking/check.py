"""`meshcut.check` compiles a job, starts its mesh on this machine, and compares it with one device."""

import contextlib
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import Any, Unpack

import numpy as np

from meshcut.api.arguments import resolve_job
from meshcut.api.checking.lockstep import Lockstep, MeshCall
from meshcut.api.checking.original import running_apart
from meshcut.api.checking.result import CheckResult, ForcedRun
from meshcut.api.in_child import JobFile, Vetting, axis_sizes, is_file
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.additions import with_additions
from meshcut.backends.executable import Bundle, own_name
from meshcut.backends.jax.virtual import VirtualMesh, poison_padding, virtual_devices
from meshcut.compiler import Compiled, Options
from meshcut.compiler.additions import compile_addition
from meshcut.compiler.forced import KINDS, Forced, plan_forced_rewrites, start_build
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.errors import BadInput, require_utf8
from meshcut.frontend.reshaping import Reshaper
from meshcut.job import Job, as_target
from meshcut.job.saved_leaves import going_on_from
from meshcut.job.target_devices import on_host
from meshcut.job.weights import Patterns, Renamings, Sources, Weights, parse_sources
from meshcut.planner.explain.advice import unsplit_warnings
from meshcut.runtime import LocalPool
from meshcut.runtime.launch.initial_weights import choose_start, compile_from
from meshcut.runtime.launch.local_pool import Chore
from meshcut.support.plain_numbers import as_annotated

STATE_COPIES = 4
"""A check holds the state at least this many times: once before a step, and then on one device, on the workers,
and assembled from the workers' shards."""
TRANSLATED_STEPS = 8
"""By default a translated job is compared for this many steps, since its Python may do otherwise in later ones."""
BUILDS_AHEAD = 2
"""How many more of the forced plans are lowered and handed to XLA while the workers run one."""

Loaders = tuple[Callable[[Compiled], MeshCall], list[Callable[[], MeshCall]]]
"""A function that loads a compiled job onto the mesh, and one for each other plan of its step."""


def check(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int | None = None,
    seed: int = 0,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    # It starts no worker; the time that saves was not measured. It is off because it leaves the transport and the
    # native kernels unchecked. Turn it on for a mesh with more devices than this machine can hold as processes
    # (journal/fuzzing.md uses both).
    virtual: bool = False,
    force_rewrites: bool = True,
    init_from: Sources = None,
    rename: Renamings = (),
    ignore_weights: Patterns = (),
    **options: Unpack[PlanOptions],
) -> CheckResult:
    """Runs a job on the mesh and on one device, and compares every leaf. The result is true if they agree.

    `job`, `mesh`, `devices`, `settings`, the weights and `options` are as for `meshcut.plan`. If the target is an
    accelerator, CPUs stand in for it: they run its plan with its lowering, but not with its kernels.

    Args:
        steps: How many steps to compare: by default one, or eight for a PyTorch job. `init` is always compared, and so
            are the evaluations. If the batches change their shapes, that many are compared for each shape.
        seed: The seed of the key that `init` gets.
        virtual: Whether to run the mesh on JAX's virtual CPU devices in one process, in place of worker processes.
        force_rewrites: Whether to repeat the last step with each rewrite that the job could get at a larger size.
    """
    chosen, weights = compiler_options(options), parse_sources(init_from, rename, ignore_weights)
    run = partial(
        check_job,
        steps=as_annotated("steps", steps, int | None),
        seed=as_annotated("seed", int(seed) if isinstance(seed, bool) else seed, int),
        options=chosen,
        virtual=virtual,
        force_rewrites=force_rewrites,
        weights=weights,
    )
    if not is_file(job):
        with on_host():
            return run(resolve_job(job, mesh, devices, settings, chosen))
    file, sizes = JobFile.named(job), None if mesh is None else axis_sizes(mesh)
    require_utf8(os.path.realpath(file.path))
    build = partial(resolve_job, file.path, sizes, devices, dict(settings or {}), chosen)
    needed_devices = virtual * (math.prod(sizes.values()) if sizes else as_annotated("devices", devices or 1, int))
    with contextlib.closing(file.start()) as child:
        return file.call(child, partial(_check_file, build, run, needed_devices))


def _check_file(build: Callable[[], Job], run: Callable[..., CheckResult], devices: int, _: Vetting) -> CheckResult:
    if devices:  # JAX fixes its number of virtual devices at first use, and importing the job's file may use it.
        virtual_devices(devices)
    return run(build(), rebuild=build)


def check_job(
    job: Job,
    steps: int | None,
    seed: int,
    options: Options,
    virtual: bool,
    force_rewrites: bool = True,
    weights: tuple[Weights, ...] = (),
    say: Callable[[str], None] = lambda note: None,
    rebuild: Callable[[], Job] | None = None,
) -> CheckResult:
    """Compiles a job that is built already, and compares it with one device. `rebuild` builds it in another process."""
    if steps is None:
        steps = TRANSLATED_STEPS if job.frontend.original else 1
    if steps < 0:
        raise BadInput(f"A check cannot take {steps} steps. Ask for 0 or more.")
    if virtual:
        virtual_devices(math.prod(job.mesh.values()))
    if virtual or options.target.accelerator:
        options = replace(options, cache=False)  # These run the per-device programs, which are not cached.
    with running_apart(job, rebuild) as apart:
        compiled = compile_from(job, start := choose_start(job, weights, options), options)
        for each in (compiled, *compiled.later.values()):
            _require_enough_memory(each.bundle)
        if start:
            start.describe()  # This refuses the values that `train` would.
            say(start.note)
        firsts, results, state = (0, *job.shape_changes), [], None
        for first, stop in zip(firsts, (*firsts[1:], firsts[-1] + steps), strict=True):
            plan, count = compiled.later.get(first, compiled), min(steps, stop - first)
            shaped, forces = _from_batch(job, first), force_rewrites and not first
            lockstep, adding = Lockstep(shaped, plan, start, apart, first), _Adding(shaped, plan, options)
            results.append(_check_plan(lockstep, adding, state, count, seed, options, virtual, forces))
            state = lockstep.state if apart else None  # The original has one loop, which goes through all the shapes.
    later = zip(firsts[1:], results[1:], strict=True)
    more = [replace(one, stage=f"{one.stage} from batch {first}") for first, each in later for one in each.comparisons]
    return replace(results[0], comparisons=[*results[0].comparisons, *more])


def _from_batch(job: Job, first: int) -> Job:
    """Returns the job that begins with one of the batches at which the shapes change."""
    return (
        replace(job.with_shapes_of(first), batch=lambda step: job.batch(first + step), shape_changes=())
        if first
        else job
    )


class _Adding:
    """Compiles a job's functions for the other shapes that its batches turn out to have, as `train` would."""

    def __init__(self, job: Job, compiled: Compiled, options: Options) -> None:
        self.compiled, self._options = compiled, replace(options, cache=False)
        self._reshaper = Reshaper(job, options.ignore_constraints, compiled.bundle.target.platform)
        self._reshaper.note_results(compiled.result_shapes["init"], compiled.result_shapes["step"][0])

    def on_mesh(self, own: MeshCall, load: Callable[[Compiled], MeshCall]) -> MeshCall:
        """Returns a call that also takes the name of an addition."""
        loaded = cache(lambda name: own if own_name(name) == name else load(self._with(name)))
        return lambda inputs, name, chore: loaded(name)(inputs, name, chore)

    def _with(self, name: str) -> Compiled:
        compiled, bundle = self.compiled, self.compiled.bundle
        with going_on_from(leaf.name for leaf in bundle.state):
            traced = self._reshaper.trace(name)
        addition, _, planned = compile_addition(name, traced, bundle, self._options, f"`{own_name(name)}`")
        assert planned
        functions = {**compiled.functions, name: planned}
        return Compiled(with_additions(bundle, [addition]), b"", compiled.cap_bytes, lambda: functions)


def _check_plan(
    lockstep: Lockstep,
    adding: _Adding,
    state: Any,
    steps: int,
    seed: int,
    options: Options,
    virtual: bool,
    force_rewrites: bool,
) -> CheckResult:
    compiled = adding.compiled
    if force_rewrites and steps:
        forced = plan_forced_rewrites(compiled.main, options)
    else:
        forced = Forced({}, dict.fromkeys(KINDS, "no step was taken" if force_rewrites else "it was not asked for"))
    on_mesh = _on_virtual_devices if virtual else _on_workers
    accelerator = compiled.bundle.target.accelerator
    with on_mesh(list(forced.plans.values()), compiled) as (load, loaders), as_target(accelerator):
        comparisons, runs = lockstep.compare_run(adding.on_mesh(load(compiled), load), steps, seed, state), []
        if forced.plans and not lockstep.has_last_step:
            forced = Forced({}, dict.fromkeys(KINDS, "no step has had the shapes that the job was planned for"))
        if forced.plans and not all(each.passed for each in comparisons):
            skipped = dict.fromkeys(KINDS, "the job's own plan fails already")
            return CheckResult(compiled.bundle, comparisons, _warnings(compiled), [], skipped)
        for (kinds, planned), load_forced in zip(forced.plans.items(), loaders, strict=False):
            compared = lockstep.compare_last_step(load_forced(), f"step {steps} with {kinds[0]}")
            runs.append(ForcedRun(kinds, planned.describe_rewrites(), compared))
    return CheckResult(compiled.bundle, comparisons, _warnings(compiled), runs, forced.skipped)


def _warnings(compiled: Compiled) -> list[str]:
    """Returns a sentence for each operation that passes only because the model is scaled down."""
    return unsplit_warnings(op for planned in compiled.functions.values() for op in planned.problem.unsplit)


@contextlib.contextmanager
def _on_workers(others: Sequence[PlannedFunction], compiled: Compiled) -> Iterator[Loaders]:
    """Runs the mesh on a pool of workers."""

    @cache
    def started(number: int) -> Callable[[], Compiled]:
        return start_build(others[number], compiled.bundle)

    def start_up_to(count: int) -> None:
        for number in range(min(count, len(others))):
            started(number)

    def call(bundle: Bundle, builds_ahead: int, inputs: Sequence[Any], function: str, chore: Chore) -> list[np.ndarray]:
        def meanwhile() -> None:
            chore()
            start_up_to(builds_ahead)

        return workers.run(bundle, inputs, function, meanwhile)

    def load(each: Compiled, builds_ahead: int) -> MeshCall:
        bundle = each.bundle
        if bundle.target.accelerator:
            bundle = with_stand_ins(bundle, {name: planned.device_function for name, planned in each.functions.items()})
        return partial(call, bundle, builds_ahead)

    def load_other(number: int) -> MeshCall:
        return load(started(number)(), number + 1 + BUILDS_AHEAD)

    if compiled.bundle.target.accelerator:  # Its compiler is slow, and no lowering may happen under `as_target`.
        start_up_to(len(others))
    with LocalPool(compiled.bundle.engine) as workers:
        yield partial(load, builds_ahead=1), [partial(load_other, number) for number in range(len(others))]


@contextlib.contextmanager
def _on_virtual_devices(others: Sequence[PlannedFunction], _: Compiled) -> Iterator[Loaders]:
    """Runs the mesh in this process, with padding set to NaN so that a rule which reads it fails the check."""

    def load(functions: Mapping[str, PlannedFunction]) -> MeshCall:
        meshes = {
            name: VirtualMesh(each.program, poison_padding, target=each.target, settings=each.function.settings)
            for name, each in functions.items()
        }
        return lambda inputs, function, _: meshes[function](*inputs)

    yield lambda each: load(each.functions), [partial(load, {"call": each}) for each in others]


def _require_enough_memory(bundle: Bundle) -> None:
    state_bytes = sum(math.prod(leaf.shape) * np.dtype(leaf.dtype).itemsize for leaf in bundle.state)
    needed = STATE_COPIES * state_bytes + bundle.mesh.size * bundle.functions["step"].peak_bytes
    if needed > (memory := os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")):
        raise BadInput(
            f"A check runs the reference and all {bundle.mesh.size} devices on this machine. That needs at least "
            f"{needed / 1e9:,.1f} GB, and it has {memory / 1e9:,.1f} GB.\nCheck a scaled-down model on the same mesh."
        )

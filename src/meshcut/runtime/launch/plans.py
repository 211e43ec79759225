"""Compiles a run's plans besides its own: for later shapes of the batch, and for other meshes."""

import contextlib
import dataclasses
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from io import BufferedIOBase
from pathlib import Path

import jax
import msgspec
from msgspec.structs import replace

from meshcut import compiler
from meshcut.backends.accelerator.drivers import require_trainable
from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.executable import Bundle
from meshcut.commits import InitialWeights, Run, open_log
from meshcut.commits.course import Course, Resize, StoredPlan
from meshcut.compiler.shapes import compile_later_shapes
from meshcut.errors import BadInput, DoesNotFit, MeshcutError
from meshcut.job import Job, as_target
from meshcut.job.saved_leaves import going_on_from
from meshcut.job.target_devices import on_host
from meshcut.project.command import copied
from meshcut.runtime.config import ParentCommit, Program
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.request import Training
from meshcut.runtime.loader.batch_loader import build_from_file
from meshcut.runtime.other_plans import Certified, OtherPlans, PlannerSetup, PlanOrder, Shrinkable, describe_plan
from meshcut.runtime.services.plan_keeper import read_records, write_record
from meshcut.sharding import Mesh
from meshcut.storage.kinds import BUCKET_CLIENT_BYTES, bucket_url, locate

Build = Callable[[dict[str, int]], Job]
"""Builds the job for a mesh."""
Adapt = Callable[[compiler.Compiled, int, int | None], compiler.Compiled]
"""Returns what is to run in place of the plan of a range of steps."""


def uses_bucket(run_dir: str | Path, weights: InitialWeights | None, parent: ParentCommit | None) -> bool:
    """Returns whether a run's workers read or write any bucket."""
    return any(map(bucket_url, (run_dir, parent.run_dir if parent else "", *(weights.stamps if weights else ()))))


def with_bucket_client(bundle: Bundle, is_used: bool) -> Bundle:
    """Adds the client of a bucket, if one is used, to the idle process in the bounds on a worker's memory."""
    if not is_used:
        return bundle
    loaded_bytes = bundle.loaded_process_bytes and bundle.loaded_process_bytes + BUCKET_CLIENT_BYTES
    return replace(bundle, process_bytes=bundle.process_bytes + BUCKET_CLIENT_BYTES, loaded_process_bytes=loaded_bytes)


class Recipe(msgspec.Struct, frozen=True):
    """How all of a run's plans are compiled, and made ready for its workers."""

    options: compiler.Options
    mesh: dict[str, int]
    """The run's own mesh."""
    stand_in: bool = False
    uses_bucket: bool = False

    def runnable(self, compiled: compiler.Compiled) -> Bundle:
        """Returns the bundle that workers are to run."""
        bundle = compiled.bundle
        if not self.stand_in:
            require_trainable(bundle)
        elif bundle.target.accelerator:
            bundle = with_stand_ins(bundle, {name: each.device_function for name, each in compiled.functions.items()})
        else:
            raise BadInput("--stand-in lets CPUs stand in for accelerators. Name those with --target, or leave it out.")
        return with_bucket_client(bundle, self.uses_bucket)

    def following(self, own: compiler.Compiled, run: Run) -> "Recipe":
        """Returns the recipe with the cap, target, numerics and flags of the run's own plan."""
        fixed = {"memory": own.cap_bytes, "target": run.target, "numerics": own.bundle.numerics, "replay": None}
        return replace(self, options=dataclasses.replace(self.options, **fixed, **run.plan_flags))  # type: ignore[arg-type]


@dataclasses.dataclass(frozen=True)
class Script:
    """What binds the plans that are certified before a run starts."""

    resizes: Sequence[Resize] = ()
    """The meshes that it must take, if it replays those of another run."""
    plans: Sequence[StoredPlan] = ()
    """The plans that are used again wherever they still apply."""

    def plan_for(self, after: int, until: int | None, mesh: dict[str, int]) -> StoredPlan | None:
        """Returns the plan that some of a range of steps have had on a mesh."""
        within = (plan for plan in self.plans if after <= plan.after and (until is None or plan.after < until))
        return next((plan for plan in within if plan.mesh == mesh), None)


def script_for(training: Training, beginning: Beginning, keeps_plans: bool) -> Script:
    """Returns the script of the run whose meshes are to be replayed, or else the one that this run has had so far."""
    mesh, recorded, parent = Mesh.of(training.mesh), beginning.run, beginning.borrowed
    if training.meshes_from:
        if (other := open_log(locate(training.meshes_from)).run) is None:
            raise BadInput(f"There is no run in {training.meshes_from}. Give --meshes-from the --run-dir of one.")
        if other.schema.mesh != mesh:
            raise BadInput(f"The run in {training.meshes_from} has --mesh {other.schema.mesh}, not {mesh}. Give that.")
        return Script(other.course.resizes, (*other.schedule, *other.course.plans))
    if recorded is None or recorded.schema.mesh != mesh or training.caller_port:
        return Script()
    if parent and not parent.is_copied:  # It looks into another run, and so takes the meshes that its steps have had.
        resizes = [each for each in recorded.course.resizes if each.step < training.steps]
        superseded = max(sum(each.step <= beginning.step for each in resizes) - 1, 0)
        return Script(resizes[superseded:], (*recorded.schedule, *recorded.course.plans))
    meshes = [Resize(0, mesh.sizes), *(Resize(plan.after, plan.mesh) for plan in recorded.schedule)]
    resizes = [after for before, after in itertools.pairwise(meshes) if before.mesh != after.mesh]
    return Script(resizes, recorded.schedule if keeps_plans else ())


def with_plans(run: Run, plans: OtherPlans, recorded: Run | None) -> Run:
    """Returns a run's record with its scheduled plans, and with as much of its earlier course as still holds."""
    course = recorded.course if recorded and recorded.schema.mesh == run.schema.mesh else Course()
    if recorded and recorded.differences(run):
        course = Course(course.resizes)
    schedule = tuple(each.plan.stored for each in plans.scheduled if each.plan and each.plan.stored)
    return replace(run, schedule=schedule, course=course)


def certify_scheduled(
    job: Job,
    build: Build,
    own: compiler.Compiled,
    recipe: Recipe,
    script: Script,
    adapt: Adapt = lambda compiled, *_: compiled,
) -> OtherPlans:
    """Compiles every plan that the run is certain to need. It raises if any of them does not fit."""
    ends = dict(zip((0, *job.shape_changes), (*job.shape_changes, None), strict=True))

    def compile_shapes(after: int, shaped: Job) -> compiler.Compiled:
        return _compile(shaped, recipe.options, script.plan_for(after, ends[after], recipe.mesh))

    whole = {0: own} | compile_later_shapes(job, own, compile_shapes)
    shrinkable = {at: Shrinkable.of(each.bundle, each.plan_file, at, ends[at]) for at, each in whole.items()}
    scheduled, starts = [], sorted({*whole, *(resize.step for resize in script.resizes)})
    for after, until in zip(starts, (*starts[1:], None), strict=True):
        shapes = max(at for at in whole if at <= after)
        mesh = next((each.mesh for each in reversed(script.resizes) if each.step <= after), recipe.mesh)
        compiled = whole[shapes]
        if mesh != recipe.mesh:
            recorded = script.plan_for(shapes, ends[shapes], mesh)
            compiled = _compile_on_other_mesh(
                build, recipe, replace(shrinkable[shapes].order, mesh=mesh, recorded=recorded)
            )
        bundle, is_own = recipe.runnable(adapt(compiled, after, until)), compiled is own and not after
        plan = describe_plan(bundle, after, until, None if is_own else compiled.plan_file)
        scheduled.append(Certified(None, plan, b"" if is_own else msgspec.msgpack.encode(bundle)))
    if script.resizes:  # The job's globals must be those of the run's own mesh again.
        jax.clear_caches()
        build(recipe.mesh)
    may_shrink = () if script.resizes else tuple(shrinkable.values())
    per_machine = own.bundle.target.devices_per_machine
    per_machine = per_machine if per_machine < own.bundle.mesh.size else 1
    return OtherPlans(tuple(scheduled), may_shrink, per_machine, msgspec.msgpack.encode(recipe))


def serve_orders(coordinator: BufferedIOBase) -> None:
    """Answers a coordinator's orders until it hangs up."""
    for setup in read_records(coordinator, PlannerSetup):
        program = msgspec.msgpack.decode(setup.program, type=Program)
        for result in certify_smaller(program, setup.recipe, read_records(coordinator, PlanOrder)):
            write_record(coordinator, result)


def certify_smaller(program: Program, encoded_recipe: bytes, orders: Iterable[PlanOrder]) -> Iterator[Certified]:
    """Yields the result of each order. A mesh that is refused is one that the run will not shrink to."""
    recipe = msgspec.msgpack.decode(encoded_recipe, type=Recipe)

    def build(mesh: dict[str, int]) -> Job:
        assert program.code
        return build_from_file(replace(program.job, mesh=mesh), program.code)

    assert program.code
    with copied(program.code.job_file, program.code):
        yield from _certify_each(program, recipe, build, orders)


def _certify_each(program: Program, recipe: Recipe, build: Build, orders: Iterable[PlanOrder]) -> Iterator[Certified]:
    for order in orders:
        try:
            with on_host(), going_on_from(leaf.name for leaf in program.bundle.state):
                bundle = recipe.runnable(compiled := _compile_on_other_mesh(build, recipe, order))
        except MeshcutError as refusal:
            yield Certified(order, refusal=str(refusal), may_pass=not isinstance(refusal, DoesNotFit))
        else:
            plan = describe_plan(bundle, order.after, order.until, compiled.plan_file)
            yield Certified(order, plan, msgspec.msgpack.encode(bundle))


def _compile_on_other_mesh(build: Build, recipe: Recipe, order: PlanOrder) -> compiler.Compiled:
    """Compiles the run's very program for another mesh.

    What `build` makes for that mesh may have another batch size or learning rate, or it may refuse the mesh. The job
    that it makes for the run's own mesh is then laid out on the other one. That goes for its evaluations too, whose
    batches the loaders always make for the run's own mesh.
    """
    for built_for in (order.mesh, recipe.mesh):
        jax.clear_caches()  # `build` may set globals, and JAX has kept its traces of what read the old values.
        is_rebuilt = built_for is order.mesh
        with contextlib.suppress(*([BadInput] if is_rebuilt else [])):
            with as_target(recipe.options.target.accelerator):
                job = dataclasses.replace(build(built_for).with_shapes_of(order.after), mesh=order.mesh)
            if compiler.is_plan_for(
                order.whole_plan_file, job, recipe.options.ignore_constraints, with_evaluations=is_rebuilt
            ):
                return _compile(job, recipe.options, order.recorded)
    raise BadInput(f"On {Mesh.of(order.mesh)} the step would compute something else, since it reads the mesh's sizes.")


def _compile(job: Job, options: compiler.Options, recorded: StoredPlan | None) -> compiler.Compiled:
    if recorded:
        with contextlib.suppress(compiler.PlanDoesNotApply, DoesNotFit):
            return compiler.compile_to_run(job, dataclasses.replace(options, replay=recorded.plan_file))
    return compiler.compile_to_run(job, options)

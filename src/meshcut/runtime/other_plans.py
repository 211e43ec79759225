"""The data with which a command, its coordinator and their planner speak of a run's plans (see protocol/plans.py)."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec

from meshcut.backends.executable import Bundle, Leaf
from meshcut.commits import Schema
from meshcut.commits.course import Course, StoredPlan
from meshcut.runtime.protocol.plans import BOUNDS, Plan, worst
from meshcut.sharding import Mesh, ceil_div, num_shards
from meshcut.sharding.smaller import smaller_meshes
from meshcut.support.units import describe_bytes


def _largest_leaf(bundle: Bundle) -> Leaf | None:
    """Returns the leaf of the batch whose first dimension is taken for its rows."""
    arrays = (each for each in bundle.batch if each.shape and each.shape[0])
    return max(arrays, key=lambda each: math.prod(each.shape), default=None)


def describe_plan(bundle: Bundle, after: int = 0, until: int | None = None, plan_file: bytes | None = None) -> Plan:
    """Returns what a coordinator must know of a bundle. Only the run's own plan comes without its `plan_file`."""
    mesh, leaf = bundle.mesh, _largest_leaf(bundle)
    padding = leaf.block_shape[0] * num_shards(leaf.sharding.dims[0]) / leaf.shape[0] if leaf else 1.0
    return Plan(
        mesh.sizes,
        tuple(bundle.target.placement(mesh)),
        after,
        until,
        bundle.predicted_step_s,
        share=padding / mesh.size,
        bounds={name: getattr(bundle, name) for name in BOUNDS},
        batch={leaf.name: leaf.shape for leaf in bundle.batch},
        has_stages=bundle.has_stages,
        stored=StoredPlan(after, mesh.sizes, bundle.program_hash, bundle.plan_hash, plan_file) if plan_file else None,
        schema=Schema.of(mesh, bundle.state) if plan_file else None,
    )


class PlanOrder(msgspec.Struct, frozen=True):
    """Asks for the plan of a range of steps on a smaller mesh."""

    after: int
    until: int | None
    mesh: dict[str, int]
    whole_plan_file: bytes
    whole_step_s: float
    """The plan of those steps on the run's own mesh, whose program this one must have, and its predicted time."""
    recorded: StoredPlan | None = None
    """The plan that the run has used there before."""

    @property
    def workers(self) -> int:
        return math.prod(self.mesh.values())


class Certified(msgspec.Struct, frozen=True):
    """A plan with its encoded bundle, or the reason why there is none."""

    order: PlanOrder | None = None
    plan: Plan | None = None
    bundle: bytes = b""
    refusal: str = ""
    may_pass: bool = False
    """Whether the refusal may be due to a passing error, such as a file that `build` could not read."""

    def answers(self, order: PlanOrder) -> bool:
        """Returns whether this is what the order would give. Another coordinator may have planned differently."""
        if not self.order or (self.order.after, self.order.mesh) != (order.after, order.mesh):
            return False
        own = (each.plan_hash for each in (self.order.recorded, self.plan and self.plan.stored) if each)
        return order.recorded is None or order.recorded.plan_hash in own

    @property
    def figures(self) -> dict[str, object]:
        """The fields of its `planned` event."""
        assert self.order
        where, plan = {"step": self.order.after, "mesh": self.order.mesh}, self.plan
        if not (plan and plan.stored):
            return {**where, "fits": False, "reason": self.refusal.splitlines()[0]}
        speed = self.order.whole_step_s / plan.predicted_step_s if plan.predicted_step_s else 1.0
        cost = {"predicted_step_s": plan.predicted_step_s, "throughput": round(speed, 3), **plan.bounds}
        return {**where, "fits": True, "plan_hash": plan.stored.plan_hash, **cost}


def describe_cost(figures: Mapping[str, Any]) -> str:
    """Returns a line for the user about a smaller mesh, given its `Certified.figures`."""
    mesh = Mesh.of(figures["mesh"])
    where = f"With {mesh.size} worker{'s' * (mesh.size > 1)} ({mesh})"
    where += f", after step {figures['step']}" if figures["step"] else ""
    if not figures["fits"]:
        return f"{where}, the run could not go on. {figures['reason']}"
    cost = f"a predicted {figures['predicted_step_s']:.3g} s a step, or {figures['throughput']:.0%} of the throughput"
    return f"{where}: {cost}, and {describe_bytes(figures['peak_bytes'])} a worker."


class Shrinkable(msgspec.Struct, frozen=True):
    """A range of steps on the run's own mesh, with what decides which smaller meshes are worth planning for it."""

    order: PlanOrder
    batch_axis: str | None
    rows: int

    @staticmethod
    def of(bundle: Bundle, plan_file: bytes, after: int, until: int | None) -> "Shrinkable":
        """Describes a plan for the run's own mesh."""
        order = PlanOrder(after, until, bundle.mesh.sizes, plan_file, bundle.predicted_step_s)
        leaf = _largest_leaf(bundle)
        if leaf is None or not (split := leaf.sharding.dims[0]):
            return Shrinkable(order, None, 0)
        axis = max(split, key=lambda each: each.axis_size).axis
        return Shrinkable(order, axis, ceil_div(leaf.shape[0], num_shards(one for one in split if one.axis != axis)))


class OtherPlans(msgspec.Struct, frozen=True):
    """What a command tells its coordinator of the plans besides the run's own."""

    scheduled: tuple[Certified, ...] = ()
    """The plans that have been certified before the run starts, in the order of their steps."""
    shrinkable: tuple[Shrinkable, ...] = ()
    per_machine: int = 1
    recipe: bytes = b""
    """The encoded `Recipe` of launch/plans.py, which only the planner reads."""
    course: Course = Course()
    step: int = 0
    """The run's course and its latest commit, as the command found them."""
    results_path: str = ""
    """An in-memory file for the planner's results."""

    @property
    def first_until(self) -> int | None:
        """The last step of the first plan, if another follows it."""
        return next((each.plan.until for each in self.scheduled if each.plan), None)

    @property
    def bounds(self) -> dict[str, int]:
        """The worst figures of the scheduled plans."""
        return worst(*(each.plan.bounds for each in self.scheduled if each.plan))

    def orders(self, min_workers: int | None, course: Course, step: int) -> list[PlanOrder]:
        """Returns the smaller plans that a run may need after this step, the most urgent first."""
        orders = []
        for each in self.shrinkable if min_workers else ():
            whole = each.order
            for mesh in smaller_meshes(
                Mesh.of(whole.mesh), min_workers or 0, self.per_machine, each.batch_axis, each.rows
            ):
                orders.append(msgspec.structs.replace(whole, mesh=mesh.sizes))
            for used in (plan for plan in course.plans if plan.after == whole.after):
                order = msgspec.structs.replace(whole, mesh=used.mesh, recorded=used)
                orders = [*(one for one in orders if (one.after, one.workers) != (order.after, order.workers)), order]
        present = course.schema.mesh.size if course.schema else 0
        needed = (order for order in orders if order.until is None or order.until > step)
        return sorted(needed, key=lambda order: (order.after, order.workers != present, -order.workers))


class PlannerSetup(msgspec.Struct, frozen=True):
    """What the planner's process starts with."""

    program: bytes
    recipe: bytes

"""Records which plans a run has used, if it has had more than one, so that the same bits can be computed again."""

from typing import NamedTuple

import msgspec

from meshcut.commits.schema import Schema


class StoredPlan(msgspec.Struct, frozen=True):
    """A plan for other shapes of the batch than the first, or for another mesh than the run's own."""

    after: int
    """It is for the steps after this one."""
    mesh: dict[str, int]
    program_hash: str
    plan_hash: str
    plan_file: bytes

    @property
    def identity(self) -> tuple[int, str, str]:
        """What two records of one plan have in common."""
        return self.after, self.program_hash, self.plan_hash


class Resize(NamedTuple):
    """The steps after `step` ran on this mesh, up to the next resize."""

    step: int
    mesh: dict[str, int]


class Course(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of a run's record that its leader writes, before a generation begins with another plan."""

    resizes: tuple[Resize, ...] = ()
    plans: tuple[StoredPlan, ...] = ()
    """The plans for smaller meshes that have been used. Whoever needs such a mesh again must use the same."""
    schema: Schema | None = None
    """The layout of the commits that follow, if it is not the run's own."""

    def going_on(
        self, resize: Resize, own_mesh: dict[str, int], schema: Schema | None, smaller: StoredPlan | None
    ) -> "Course":
        """Returns the course of a run that goes on from a step on a mesh. It may have gone back to that step."""
        resizes = tuple(each for each in self.resizes if each.step <= resize.step)
        if any((history[-1].mesh if history else own_mesh) != resize.mesh for history in (resizes, self.resizes)):
            resizes += (resize,)
        plans = self.plans
        if smaller and smaller.identity not in (each.identity for each in plans):
            plans = *(each for each in plans if (each.after, each.mesh) != (smaller.after, smaller.mesh)), smaller
        return Course(resizes, plans, schema)

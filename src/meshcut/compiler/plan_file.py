"""Stores a plan as JSON, and replays it. With the same program, a replayed plan gives the same bits as before.

A plan is the compiler's choices and nothing else: the rewrites of each function, and the strategy of each node. A file
may be damaged or edited, so every choice is checked as it is replayed. Any valid choice computes the right answer.
"""

from collections.abc import Mapping
from functools import reduce

import msgspec

from meshcut.backends.executable import is_evaluation
from meshcut.compiler.auxiliary import auxiliary_variant
from meshcut.compiler.planned_function import Candidate, PlannedFunction, defines_run, main_name
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.frontend.function import TracedFunction
from meshcut.hardware.target import Target
from meshcut.ir.settings import own_settings
from meshcut.passes import PassDoesNotApply, Rewrite
from meshcut.planner import Problem
from meshcut.planner.cost import numbered
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.sharding import Mesh

VERSION = 3


class PlanDoesNotApply(BadInput):
    """The plan is intact, but was made for another program, mesh, set of annotations or version of Meshcut."""

    def __init__(self, reason: str):
        super().__init__(
            f"{reason}\nPlan afresh, or use the program, mesh and version of Meshcut that it was made with."
        )


class FunctionPlan(msgspec.Struct, frozen=True):
    """The stored choices for one function."""

    fingerprint: str
    """The hash of the traced graph that the choices are for."""
    rewrites: tuple[Rewrite, ...]
    strategies: list[list[list[int]]]
    """Each distinct strategy: for each of its slots, positions in `mesh.sub_axes`."""
    nodes: list[int]
    """For each node of the planning problem that has a choice, a position in `strategies`."""
    overlaps: bool
    predicted_s: float
    may_rewrite: bool = True
    optimality_gap: float = 1.0
    estimated_bytes: float = 0.0
    is_frugal: bool = False
    staggers: bool = False

    @staticmethod
    def of(candidate: Candidate) -> "FunctionPlan":
        """Records a candidate's choices."""
        chosen = candidate.strategies[: candidate.problem.num_choices]
        numbers = {strategy: number for number, strategy in enumerate(dict.fromkeys(chosen))}
        return FunctionPlan(
            candidate.function.fingerprint.digest,
            candidate.rewrites,
            [[numbered(slot, candidate.problem.mesh) for slot in strategy] for strategy in numbers],
            [numbers[strategy] for strategy in chosen],
            candidate.overlaps,
            candidate.predicted_s,
            candidate.may_rewrite,
            candidate.optimality_gap,
            candidate.estimated_bytes,
            candidate.is_frugal,
            candidate.staggers,
        )

    def replay(self, as_written: Variant) -> Candidate:
        """Makes the recorded choices again, with no search."""
        try:
            variant = reduce(Variant.then, self.rewrites, as_written)
        except PassDoesNotApply as error:
            raise PlanDoesNotApply(str(error)) from None
        return Candidate(
            variant.function,
            self.rewrites,
            variant.problem,
            self._strategies_for(variant.problem),
            variant.target,
            self.overlaps,
            self.predicted_s,
            self.estimated_bytes,
            optimality_gap=self.optimality_gap,
            may_rewrite=self.may_rewrite,
            earlier_graphs=variant.earlier_graphs,
            is_frugal=self.is_frugal,
            staggers=self.staggers,
        )

    def _strategies_for(self, problem: Problem) -> list[Strategy]:
        sub_axes = problem.mesh.sub_axes
        try:
            distinct = [tuple(tuple(sub_axes[number] for number in slot) for slot in each) for each in self.strategies]
            given = [((),) * len(node.required) for node in problem.nodes[problem.num_choices :]]
            chosen = list(zip(problem.nodes, [distinct[number] for number in self.nodes] + given, strict=True))
        except (IndexError, ValueError):
            raise PlanDoesNotApply("The stored plan does not cover this program's operations.") from None
        for node, strategy in chosen:
            if not is_valid(node.rule, strategy):
                raise PlanDoesNotApply(f"The stored plan is not valid for the operation at {node.source}.")
            is_honoured = all(wanted in (None, slot) for wanted, slot in zip(node.required, strategy, strict=True))
            if node.constraint and not is_honoured:
                origin = node.constraint.origin
                raise PlanDoesNotApply(f"The shardings changed: the stored plan does not honour {origin}.")
        return [strategy for _, strategy in chosen]


class _Versioned(msgspec.Struct, frozen=True):
    """The one field that every format of plan file has."""

    version: int


class PlanFile(_Versioned, frozen=True):
    """The stored choices for all the functions of a job."""

    mesh: Mesh
    target: Target
    functions: dict[str, FunctionPlan]

    @staticmethod
    def of(functions: Mapping[str, Candidate]) -> "PlanFile":
        """Records the choices for each function."""
        main = functions[main_name(functions)]
        plans = {name: FunctionPlan.of(candidate) for name, candidate in functions.items()}
        return PlanFile(VERSION, main.problem.mesh, main.target, plans)

    @staticmethod
    def decode(text: bytes) -> "PlanFile":
        """Parses what `encode` wrote."""
        try:
            if (version := msgspec.json.decode(text, type=_Versioned).version) != VERSION:
                raise PlanDoesNotApply(f"The stored plan has format {version}, and this Meshcut reads {VERSION}.")
            return msgspec.json.decode(text, type=PlanFile)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise BadInput(f"This is not a plan file: {error}. Make one with `meshcut plan --save FILE`.") from None

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    def changed_among(self, functions: Mapping[str, TracedFunction], with_evaluations: bool = False) -> list[str]:
        """Returns the names of the functions that are not those which the plan was made for.

        Evaluations are left out by default. They do not change the state, so a user may add or edit them in the middle
        of a run. `derive` always is, since it depends on the weights that are given.
        """
        stored = {name: each.fingerprint for name, each in self.functions.items()}
        given = {name: each.fingerprint.digest for name, each in functions.items()}
        compared = [name for name in given if defines_run(name)]
        compared += [name for name in given | stored if with_evaluations and is_evaluation(name)]
        return [name for name in compared if stored.get(name) != given.get(name)]

    def replay(self, functions: Mapping[str, TracedFunction], mesh: Mesh) -> dict[str, PlannedFunction]:
        """Lowers the functions as the plan says, other than `evaluate` and a `derive` for other weights."""
        if self.mesh != mesh:
            raise PlanDoesNotApply(f"The stored plan is for the mesh {self.mesh}, not {mesh}.")
        if changed := self.changed_among(functions):
            raise PlanDoesNotApply(f"The program changed: the stored plan is for a different `{changed[0]}`.")
        name = main_name(functions)
        with own_settings(functions[name].settings):
            as_written = Variant.as_written(functions[name], mesh, self.target)
            planned = {name: self.functions[name].replay(as_written).lower()}
            for other in ("init", "derive"):
                stored, function = self.functions.get(other), functions.get(other)
                if stored and function and stored.fingerprint == function.fingerprint.digest:
                    planned[other] = stored.replay(auxiliary_variant(other, function, planned[name])).lower()
        return planned


def has_other_format(text: bytes) -> bool:
    """Returns whether a plan file was written by a version of Meshcut whose plans this one cannot replay."""
    try:
        return msgspec.json.decode(text, type=_Versioned).version != VERSION
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return True

"""Defines the `Plan` that `meshcut.plan` returns: a compiled job, with the questions that a user may ask of it."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from meshcut.compiler import Compiled
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.errors import BadInput
from meshcut.planner.explain import advice
from meshcut.planner.explain.explanation import Explanation
from meshcut.report import page, plan_summary, text
from meshcut.report.plan_facts import PlanFacts
from meshcut.sharding import describe_sub_axes
from meshcut.storage.permissions import write_own_file
from meshcut.support.units import describe_bytes, parse_bytes
from meshcut.support.watchers import watching_builds

MOST_ANSWERS = 12
MOST_ADVISED = 3
"""How many plans get their advice early. A search that builds more is near a refusal, which needs none."""


def plan_with_advice(compile: Callable[[], Compiled], title: str) -> "Plan":
    """Compiles, and works out the warnings while XLA is busy. They take further runs of the solver."""
    started: dict[str, Future[list[str]]] = {}

    def start(planned: PlannedFunction, cap_bytes: int | None) -> None:
        if len(started) < MOST_ADVISED and planned.hash not in started:
            explain = partial(Explanation, planned.problem, planned.target, planned.strategies, cap_bytes)
            started[planned.hash] = pool.submit(lambda: advice.warnings(explain()))

    with ThreadPoolExecutor() as pool, watching_builds(start):
        compiled = compile()
    return Plan(compiled, title, started.get(compiled.main.hash) if started else None)


class Plan(PlanFacts):
    """The result of planning. It prints as a summary, and shows as an interactive page in a notebook.

    Its byte figures are for one step on the worst device.
    """

    def why(self, array: str) -> str:
        """Explains the sharding of a leaf ("params/embed"), or of what a source line makes ("model.py:88")."""
        plan, answers = self.compiled.explanation, {}
        for value, sharding, source, name in plan_summary.arrays_of(plan):
            if array == (str(source) if not value.name else name) and value.rank:
                lines = [f"{value.type.describe(sharding)} = {name}" + " (backward)" * source.is_backward]
                lines += [f'  "{axes}" comes from {origin}' for axes, origin in plan.origins(value).items()]
                if copies := plan.replicated_over(sharding):
                    lines.append(f'  it is replicated over "{describe_sub_axes(copies)}"')
                answers["\n".join(lines)] = value.type.bytes
        if not answers:
            known = ", ".join(param.name for param in plan.problem.graph.params[:8])
            raise BadInput(f'No array is called or made at "{array}". Give file.py:LINE, or a leaf such as: {known}')
        moves = [each for each in self.transfers if str(each.source) == array][:3]
        largest = sorted(answers, key=answers.__getitem__, reverse=True)[:MOST_ANSWERS]
        return "\n".join([*largest, *text.collective_lines(moves, self.reasons(moves))])

    def compare(self, other: "Plan") -> str:
        """Returns a table of this plan's figures beside another's."""
        return text.comparison(self, other)

    def assert_within(self, sent: int | str | None = None, memory: int | str | None = None) -> None:
        """Raises AssertionError if the plan exceeds a budget, as in `assert_within(sent="100GB", memory="30GB")`."""
        for name, figure, budget in (("sends", self.sent_bytes, sent), ("needs", self.peak_bytes, memory)):
            limit = parse_bytes(budget) if isinstance(budget, str) else budget
            if limit is not None and figure > limit:
                over = f"{describe_bytes(figure)} a device, over its budget of {describe_bytes(limit)}"
                raise AssertionError(f"The plan {name} {over}.\n\n{self}")

    def text(self) -> str:
        """Returns the per-device program as text."""
        return self.compiled.text()

    def stablehlo(self, platform: str | None = None) -> str:
        """Returns the per-device program as StableHLO. For an accelerator, it is the very module that was certified.

        Any plan can also be lowered for another `platform`: "tpu", "cuda" or "cpu". `peak_bytes` does not hold there.
        """
        return self.compiled.stablehlo(platform)

    def html(self) -> str:
        """Returns a page about the plan that needs no other file and no network."""
        return page.render(self)

    def save(self, path: str | Path) -> None:
        """Writes the plan to a file, from which `--plan` can replay it."""
        write_own_file(path, self.compiled.plan_file)

    def __repr__(self) -> str:
        return text.summary(self)

    def _repr_html_(self) -> str:
        return page.framed(self.html())

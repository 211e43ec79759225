"""Defines the `Plan` that `meshcut.plan` returns: a compiled job, with the questions that a user may ask of it."""

from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from meshcut.compiler import Compiled
from meshcut.compiler.captured import captured_warnings
from meshcut.compiler.proposals.remat import recomputation_instead
from meshcut.errors import BadInput
from meshcut.permissions import write_own_file
from meshcut.planner.explain import advice
from meshcut.planner.explain.parallelism import describe_parallelism
from meshcut.report import page, plan_summary, plan_time, text
from meshcut.report.plan_attention import attention_warnings
from meshcut.sharding import describe_sub_axes
from meshcut.units import describe_bytes, parse_bytes

MOST_ANSWERS = 12


class Plan:
    """The result of planning. It prints as a summary, and shows as an interactive page in a notebook.

    Its byte figures are for one step on the worst device.
    """

    def __init__(self, compiled: Compiled, title: str):
        self.compiled, self.title = compiled, title
        self.mesh = compiled.bundle.mesh.sizes
        self.plan_hash = compiled.bundle.plan_hash
        self.predicted_step_s = compiled.bundle.predicted_step_s
        self.peak_bytes = compiled.bundle.peak_bytes
        self.process_bytes = compiled.bundle.process_bytes
        self.sent_bytes = compiled.bundle.sent_bytes
        self.machine_sent_bytes = compiled.bundle.machine_sent_bytes
        self.collectives = compiled.bundle.collectives
        self.optimality_gap = compiled.bundle.optimality_gap

    @cached_property
    def parallelism(self) -> list[str]:
        """Sentences that name the plan in the field's terms, such as FSDP and tensor parallelism."""
        return describe_parallelism(self.compiled.explanation)

    @cached_property
    def time_spent(self) -> plan_time.TimeSpent:
        """The predicted step, divided into useful and repeated arithmetic, memory traffic, and waiting."""
        return plan_time.time_spent(self.compiled.main)

    @cached_property
    def warnings(self) -> list[str]:
        """Sentences about annotations, constants and operations that cost more than the user may expect."""
        functions = self.compiled.functions
        ignored = dict.fromkeys(message for lowered in functions.values() for message in lowered.function.warnings)
        costly = *captured_warnings(functions), *advice.warnings(self.compiled.explanation)
        return [*ignored, *costly, *attention_warnings(self.compiled.main)]

    @cached_property
    def instead_of_microbatches(self) -> list[str]:
        """The recomputation that a plan's microbatches spare it, if any, and the time that it would add."""
        if not (found := recomputation_instead(self.compiled.main)):
            return []
        sentences, added_s = found
        return [*sentences[:-1], f"{sentences[-1]}, which adds {text.describe_seconds(added_s)} of arithmetic"]

    @cached_property
    def transfers(self) -> list[plan_summary.Collective]:
        """The collectives, costliest first, each with its line, bytes, trips and the annotations behind it."""
        return plan_summary.collectives_of(self.compiled)

    def reasons(self, transfers: list[plan_summary.Collective]) -> list[str]:
        """Says what caused each collective, and what the best plan without it would cost. This runs the solver."""
        with ThreadPoolExecutor() as pool:
            return list(pool.map(self._reason, transfers))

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

    def _reason(self, transfer: plan_summary.Collective) -> str:
        plan, cause = self.compiled.explanation, transfer.cause
        if transfer.edge is None:
            return cause
        if (other := plan.next_best(transfer.edge)) is None:
            return f"{cause} The annotations leave no way round it."
        seconds, memory = other.seconds - plan.predicted_s, other.peak_bytes - plan.estimated_peak_bytes
        held = f", and hold {describe_bytes(abs(memory))} {'more' if memory > 0 else 'less'}"
        is_notable = abs(memory) > 0.02 * plan.estimated_peak_bytes
        if abs(seconds) < 1e-6 and not is_notable:
            return f"{cause} Another plan would do as well without it."
        change = f"{text.describe_seconds(abs(seconds))} {'longer' if seconds >= 0 else 'less'}"
        return f"{cause} The next best plan without it would take {change} a step{held * is_notable}."

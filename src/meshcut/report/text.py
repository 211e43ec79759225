"""Writes a plan as plain text, for terminals, logs and test failures."""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from meshcut.report import plan_summary
from meshcut.report.plan_attention import attention_kernels
from meshcut.report.plan_facts import PlanFacts
from meshcut.report.plan_time import describe_seconds, why_slow
from meshcut.runtime.history.usage import count_tokens
from meshcut.support.units import describe_bytes

ROWS = 5
BAR_WIDTH = 24
NOTABLY_LONGER = 1.02


def speed(plan: PlanFacts) -> list[str]:
    """Returns the predicted step over the arithmetic's floor, and if it is far above that, the reasons."""
    bundle, spent = plan.compiled.bundle, plan.time_spent
    tokens = count_tokens(bundle.batch) if "step" in bundle.functions else None
    each = tokens and tokens / bundle.mesh.size
    lines = [spent.describe(bundle.target, bundle.predicted_mfu, each), *why_slow(plan.compiled.main, spent)]
    if bundle.replayed_step_s > NOTABLY_LONGER * bundle.timeline_step_s:
        planned = describe_seconds(bundle.timeline_step_s)
        lines.insert(1, f"That is by the schedule that XLA has compiled. The planner had expected {planned}.")
    return lines


def headline(plan: PlanFacts) -> str:
    """Returns one sentence with the plan's memory and traffic."""
    cap = plan.compiled.cap_bytes
    room = "with no cap" if cap is None else f"of the {describe_bytes(cap)} cap"
    return (
        f"It fits: a device holds at most {describe_bytes(plan.peak_bytes)} {room}, "
        f"and sends {describe_bytes(plan.sent_bytes)} a step in {plan.collectives:,} collectives."
    )


def summary(plan: PlanFacts) -> str:
    """Returns the report that `meshcut plan` prints."""
    mesh, costliest = plan.compiled.bundle.mesh, plan.transfers[:3]
    sections = {
        f"{plan.title} on {mesh} ({mesh.size:,} devices), plan {plan.plan_hash}": [
            *speed(plan),
            *plan.parallelism,
            headline(plan),
            *_between_machines(plan),
            optimality(plan),
        ],
        "Shapes (the bounds above are their worst, and the rest is about the first)": _shapes(plan),
        "Where the time goes": _bars(plan.time_spent.rows, describe_seconds),
        "Rewrites (--as-written forbids them)": [f"  {each}" for each in plan.compiled.bundle.rewrites],
        "Attention (--attention chooses)": [f"  {each}" for each in attention_kernels(plan.compiled.main)],
        "Instead of microbatches (--microbatches 1 tries this)": [f"  {each}" for each in plan.instead_of_microbatches],
        "Memory at the peak": _bars(plan_summary.memory_by_kind(plan.compiled)),
        "Traffic by mesh axis": _bars(plan_summary.sent_by(plan.transfers, "axes")) + _beyond_the_arrays(plan),
        "Costliest lines": _bars(plan_summary.sent_by(plan.transfers, "source")[:ROWS]),
        "Costliest collectives": list(collective_lines(costliest, [each.cause for each in costliest])),
        "Warnings": [f"  warning: {warning}" for warning in plan.warnings],
    }
    return "\n\n".join("\n".join([title, *lines]) for title, lines in sections.items() if lines)


def _shapes(plan: PlanFacts) -> list[str]:
    """Returns a line for each of a job's shapes, if it has several."""
    lines = []
    for first, each in ({0: plan.compiled, **plan.compiled.later} if plan.compiled.later else {}).items():
        bundle = each.bundle
        shapes = ", ".join(f"{leaf.name}{list(leaf.shape)}" for leaf in bundle.batch if leaf.shape)
        cost = f"{describe_seconds(bundle.predicted_step_s)} a step, and {describe_bytes(bundle.peak_bytes)} a device"
        lines.append(f"  from batch {first:,}: {shapes}: {cost}")
    return lines


def optimality(plan: PlanFacts) -> str:
    """Returns one sentence on how far the plan can be from the best.

    docs/internals/planner.md says what the bound covers.
    """
    step = "the rewritten step" if plan.compiled.bundle.rewrites else "this step"
    room = "" if plan.compiled.cap_bytes is None else " in the same memory"
    percent = math.ceil(1000 * plan.optimality_gap) / 10
    return f"No other sharding of {step} could save more than {percent:.1f}% of its time{room}, before overlap."


def _between_machines(plan: PlanFacts) -> list[str]:
    bundle = plan.compiled.bundle
    if not 1 < (devices := bundle.target.devices_per_machine) < bundle.mesh.size:
        return []
    return [f"A machine of {devices} devices sends at most {describe_bytes(plan.machine_sent_bytes)} to the others."]


def _beyond_the_arrays(plan: PlanFacts) -> list[str]:
    """Returns a line for what the engine sends that is in no transfer of the plan."""
    extra = plan.compiled.bundle.sent_bytes - sum(each.sent_bytes for each in plan.transfers)
    return [f"  {describe_bytes(extra):>9}  more for padding and checksums"] if extra > 0 else []


def collective_lines(collectives: Sequence[plan_summary.Collective], reasons: Sequence[str]) -> Iterator[str]:
    """Yields two lines for each collective: what it moves, and why."""
    for each, reason in zip(collectives, reasons, strict=True):
        cost = f"{describe_bytes(each.bytes_each_time)} x {each.trips}"
        yield f"  {each.after} = {each.kind}({each.before})  {each.source}  {cost}"
        yield f"      {reason}"


def comparison(one: PlanFacts, other: PlanFacts) -> str:
    """Returns a table of two plans' figures, and of the source lines whose traffic differs most."""

    def row(name: str, first: int, second: int, counted: bool = False) -> str:
        cells = [f"{figure:,}" if counted else describe_bytes(figure) for figure in (first, second)]
        return f"  {name:<32}{cells[0]:>12}{cells[1]:>12}" + (f"{second / first:>9.2f}x" if first else "")

    lines = [
        f"A: {one.title} on {one.compiled.bundle.mesh}\nB: {other.title} on {other.compiled.bundle.mesh}",
        f"  {'':<32}{'A':>12}{'B':>12}{'B/A':>10}",
        row("memory", one.peak_bytes, other.peak_bytes),
        row("sent", one.sent_bytes, other.sent_bytes),
        row("collectives", one.collectives, other.collectives, counted=True),
    ]
    first, second = (dict(plan_summary.sent_by(plan.transfers, "source")) for plan in (one, other))
    changes = {line: abs(second.get(line, 0) - first.get(line, 0)) for line in first | second}
    for line in sorted(filter(changes.get, changes), key=changes.__getitem__, reverse=True)[:ROWS]:
        lines.append(row(f"sent at {line}", first.get(line, 0), second.get(line, 0)))
    return "\n".join(lines)


def _bars(rows: Sequence[tuple[str, Any]], describe: Callable[[Any], str] = describe_bytes) -> list[str]:
    largest = max((size for _, size in rows), default=0) or 1
    return [
        f"  {describe(size):>9}  {'#' * round(BAR_WIDTH * size / largest):<{BAR_WIDTH}}  {name}" for name, size in rows
    ]

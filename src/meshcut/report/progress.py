"""Describes a run's progress in words. `PlainProgress` prints them as lines, and the dashboard uses them too."""

import contextlib
import sys
from typing import TextIO

from meshcut.report.run_metrics import RunMetrics, scalars
from meshcut.runtime.history.events import Event
from meshcut.runtime.history.usage import Usage
from meshcut.runtime.other_plans import describe_cost
from meshcut.sharding import Mesh
from meshcut.support.units import describe_bytes

LINE_EVERY_S = 2.0
METRICS_SHOWN = 3


class PlainProgress:
    """An observer for output that is not a terminal. It prints every notice, and a step every two seconds."""

    def __init__(self, run: RunMetrics, stream: TextIO | None = None) -> None:
        self._run = run
        self._stream = stream or sys.stderr
        self._shown_at = float("-inf")

    def __call__(self, event: Event) -> None:
        run = self._run
        if line := notice_for(event, run):
            print(line, file=self._stream, flush=True)
        is_due = abs(event["time"] - self._shown_at) >= LINE_EVERY_S or event.get("step") == run.last_step
        if event["event"] == "step" and run.leads and is_due:
            self._shown_at = event["time"]
            parts = [f"step {run.step}/{run.last_step}", describe_metrics(run.metrics, METRICS_SHOWN)]
            parts += [*usage_figures(run), *status_figures(run, event["time"])]
            print("  ".join(filter(None, parts)), file=self._stream, flush=True)

    def close(self) -> None:
        """Does nothing, since every line is flushed as it is printed."""


class Notices:
    """An observer for a run that a caller drives, whose loop prints what it likes of the steps."""

    def __init__(self, run: RunMetrics) -> None:
        self._run = run

    def __call__(self, event: Event) -> None:
        if event["event"] not in ("compiled", "resume") and (line := notice_for(event, self._run)):
            with contextlib.suppress(OSError):
                print(f"meshcut: {line}", file=sys.stderr, flush=True)


def notice_for(event: Event, run: RunMetrics) -> str | None:
    """Returns the line that tells the user of an event, or None if the event needs none."""
    match event["event"]:
        case "compiled":
            return f"Plan {event['plan_hash'][:12]} needs {describe_bytes(event['peak_bytes'])} a worker."
        case "note":
            return str(event["text"])
        case "shapes_compiled":
            took, needs = f"{event['seconds']:.1f} s", describe_bytes(event["peak_bytes"])
            return f"Compiled `{event['function']}` for {event['shapes']} in {took}. The run needs {needs} a worker."
        case "waiting":
            return f"Waiting: {event['reason']}"
        case "slow":
            return f"{event['host']} is holding up the run: {event['reason']}"
        case "leading" if run.has_standbys:
            return f"The coordinator on {event['host']} leads."
        case _ if not run.leads:
            return None
        case "eval":
            return f"step {event['step']}  evaluation: {describe_metrics(scalars(event['metrics']))}"
        case "print":
            return f"step {event['step']}  {event['text']}"
        case "failure":
            return f"Step {event['step']} was aborted: {event['reason'].splitlines()[0]}"
        case "nan":
            return f'The state gained a NaN at step {event["step"]}, in the leaf "{event["leaf"]}".'
        case "corruption":
            return f"Step {event['step']} was computed wrongly: {event['reason']}."
        case "barred":
            return str(event["text"])
        case "readmitted":
            return f"{event['host']} computed step {event['step']} wrongly, and may now work again."
        case "links":
            return f"The links are far from their description: {event['reason']}"
        case "moved":
            return f"A spare takes over from {event['host']} after step {event['step']}. No work is lost."
        case "planned":
            return describe_cost(event)
        case "resized":
            return f"After step {event['step']} the run goes on with the mesh {Mesh.of(event['mesh'])}."
        case "shapes":
            shapes = ", ".join(f"{name}{list(shape)}" for name, shape in event["batch"].items() if shape)
            return f"After step {event['step']} the batches are {shapes}."
        case "resume":
            return f"Resuming from step {event['step']}."
        case "data_check":
            checked, count = (event[name] - event["first"] + 1 for name in ("checked", "last"))
            if checked == count:
                return f"All {count:,} earlier batches are as they were."
            return f"Checking the earlier batches in the background: {checked:,} of {count:,}."
        case "retired":
            return f"The older commit of step {event['step']} was given up, to make room on a full disk."
        case "damaged":
            return f"{event['reason']}. The commits from step {event['step']} on may need that file. New ones will not."
        case "save_failed":
            return f"Step {event['step']} was not saved: {event['reason']}"
    return None


def describe_metrics(metrics: dict[str, float], most: int | None = None) -> str:
    """Returns the first `most` metrics as text, such as "loss 0.9054  accuracy 0.71"."""
    return "  ".join(f"{name} {value:.4g}" for name, value in list(metrics.items())[:most])


def describe_throughput(usage: Usage, step_s: float | None) -> list[str]:
    """Returns the tokens and the examples a second, as far as they are known."""
    tokens, each, examples = usage.tokens_per_s(step_s), usage.tokens_per_device_s(step_s), usage.examples_per_s(step_s)
    share = f" ({describe_rate(each)} a device)" if each and each != tokens else ""
    parts = [f"{describe_rate(tokens)} tokens/s{share}"] if tokens else []
    return parts + ([f"{describe_rate(examples)} examples/s"] if examples else [])


def describe_rate(rate: float) -> str:
    """Returns a number such as "143,104" or "2.5"."""
    return f"{rate:,.{0 if rate >= 100 else 1}f}"


def describe_share(share: float) -> str:
    """Returns a percentage such as "41%" or "2.4%"."""
    return f"{share:.{0 if share >= 0.1 else 1}%}"


def describe_utilization(share: float) -> str:
    """Returns a phrase such as "utilisation 41%"."""
    return f"utilisation {describe_share(share)}"


def usage_figures(run: RunMetrics) -> list[str]:
    """Returns the utilisation, the memory and the machines as short phrases."""
    usage, parts = run.usage, []
    if utilization := usage.utilization(run.step_s):
        parts.append(describe_utilization(utilization))
    if memory := usage.describe_memory():
        parts.append(f"memory {memory}")
    if usage.machines and usage.machines + len(usage.spares) > 1:
        parts.append(f"{usage.machines} machine{'s' * (usage.machines > 1)} + {len(usage.spares)} spare")
    return parts


def status_figures(run: RunMetrics, now: float) -> list[str]:
    """Returns the step time, throughput, goodput, latest commit and failures as short phrases."""
    parts = []
    if step_s := run.step_s:
        parts.append(f"{step_s:.3g} s a step" if step_s >= 1 else f"{step_s * 1e3:.3g} ms a step")
    parts += describe_throughput(run.usage, step_s)
    if (goodput := run.goodput(now)) is not None:
        parts.append(f"goodput {goodput:.0%}")
    parts.append("no commit yet" if run.committed is None else f"committed {run.committed}")
    if count := run.failures.total():
        parts.append(f"{count} failure{'s' * (count > 1)}")
    return parts

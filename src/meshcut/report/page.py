"""Renders a plan as one self-contained HTML page. This module gathers the data, and page.js draws it."""

import html
import json
import linecache
from collections import defaultdict
from importlib import resources
from typing import Any

import numpy as np

from meshcut.ir import Value
from meshcut.planner.explain.explanation import Explanation
from meshcut.report import plan_summary, plan_time, text
from meshcut.report.plan_facts import PlanFacts
from meshcut.report.plan_time import describe_seconds
from meshcut.sharding import Sharding, describe_sub_axes
from meshcut.spmd.timeline import Lane, Timeline

CHART_POINTS = 600
TIMELINE_SLICES = 300
PEAK_ARRAYS = 10
ARRAYS_PER_LINE = 12
EXPLAINED_COLLECTIVES = 80
"""How many collectives show what a plan without them would cost, which takes a search. The rest show only a cause."""


def render(plan: PlanFacts) -> str:
    """Returns the page."""

    def asset(name: str) -> str:
        return resources.files("meshcut.report").joinpath(name).read_text()

    data = json.dumps(_data(plan)).replace("<", "\\u003c")
    script = f"const plan = {data};\n{asset('page.js')}"
    return asset("page.html").format(title=html.escape(plan.title), style=asset("page.css"), script=script)


def framed(page: str) -> str:
    """Wraps the page in an iframe, so that its style and a notebook's do not affect each other."""
    return f'<iframe srcdoc="{html.escape(page)}" style="width:100%;height:720px;border:0"></iframe>'


def _data(plan: PlanFacts) -> dict[str, Any]:
    explanation, mesh = plan.compiled.explanation, plan.compiled.bundle.mesh
    reasons = plan.reasons(plan.transfers[:EXPLAINED_COLLECTIVES])
    reasons += [each.cause for each in plan.transfers[len(reasons) :]]
    memory = explanation.solution.memory
    return {
        "title": f"{plan.title} on {mesh}",
        "headline": " ".join([*text.speed(plan), *plan.parallelism, text.headline(plan)]),
        "hash": plan.plan_hash,
        "mesh": mesh.axes,
        "warnings": plan.warnings,
        "cap": plan.compiled.cap_bytes,
        "memory": [float(chunk.max()) for chunk in np.array_split(memory, min(CHART_POINTS, len(memory)))],
        "step": describe_seconds(plan.predicted_step_s),
        "timeSpent": [(name, seconds, describe_seconds(seconds)) for name, seconds in plan.time_spent.rows],
        "lanes": _lanes(plan.compiled.main.timeline),
        "memoryByKind": plan_summary.memory_by_kind(plan.compiled),
        "peakArrays": [
            _array(explanation, each.value, each.sharding, each.value.name or str(each.source))
            | {"bytes": each.bytes, "kind": each.kind}
            for each in explanation.live_at()[:PEAK_ARRAYS]
        ],
        "sentByAxis": plan_summary.sent_by(plan.transfers, "axes"),
        "collectives": [_collective(each, reason) for each, reason in zip(plan.transfers, reasons, strict=True)],
        "files": _files(explanation),
    }


def _lanes(timeline: Timeline) -> list[dict[str, Any]]:
    """Returns each lane that is used. A slice is its busy fraction, its busiest line, and whether that is backward."""
    return [
        {
            "name": f"{lane}: {describe_seconds(timeline.busy_s(lane))}",
            "slices": [
                (round(busy, 2), str(source or ""), bool(source and source.is_backward))
                for busy, source in plan_time.lane_profile(timeline, lane, TIMELINE_SLICES)
            ],
        }
        for lane in Lane
        if timeline.busy_s(lane)
    ]


def _collective(collective: plan_summary.Collective, reason: str) -> dict[str, Any]:
    source = collective.source
    return {
        "kind": collective.kind,
        "before": collective.before,
        "after": collective.after,
        "trips": collective.trips,
        "file": source.file,
        "line": source.line,
        "place": str(source),
        "backward": source.is_backward,
        "bytes": collective.bytes_each_time,
        "reason": reason,
    }


def _files(explanation: Explanation) -> list[dict[str, Any]]:
    """Returns each of the user's files, with the largest distinct arrays that each of its lines makes."""
    made: dict[str, dict[int, dict[tuple[Any, ...], Value]]] = defaultdict(lambda: defaultdict(dict))
    for value, sharding, source, name in plan_summary.arrays_of(explanation):
        if source.file and value.rank:
            made[source.file][source.line].setdefault((value.type, sharding, name, source.is_backward), value)

    def largest(arrays: dict[tuple[Any, ...], Value]) -> list[dict[str, Any]]:
        # A key is (type, sharding, name, is_backward). The forward pass comes first.
        keys = sorted(arrays, key=lambda key: (key[3], -key[0].bytes))[:ARRAYS_PER_LINE]
        return [_array(explanation, arrays[key], key[1], key[2] + " (backward)" * key[3]) for key in keys]

    return [
        {
            "path": path,
            "lines": [line.rstrip() for line in linecache.getlines(path)],
            "arrays": {line: largest(arrays) for line, arrays in lines.items()},
        }
        for path, lines in sorted(made.items(), key=lambda item: -len(item[1]))
    ]


def _array(explanation: Explanation, value: Value, sharding: Sharding, name: str) -> dict[str, Any]:
    return {
        "name": name,
        "text": value.type.describe(sharding),
        "shape": value.shape,
        "block": sharding.block_shape(value.shape),
        "dims": [[(sub_axis.stride, sub_axis.size) for sub_axis in sub_axes] for sub_axes in sharding.dims],
        "dimNames": [describe_sub_axes(sub_axes) for sub_axes in sharding.dims],
        "copies": describe_sub_axes(explanation.replicated_over(sharding)),
        "origins": explanation.origins(value) if value in explanation.problem.producers else {},
    }

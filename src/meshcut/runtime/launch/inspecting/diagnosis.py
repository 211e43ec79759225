"""Says in the user's terms where a search has found the first NaN."""

import linecache
from dataclasses import dataclass

import numpy as np

from meshcut.backends.gates import Gate, Timetable, Trip
from meshcut.project.own_code import installed_path
from meshcut.runtime.protocol.findings import FirstNan
from meshcut.sharding import Mesh

MOST_FRAMES = 4


@dataclass(frozen=True)
class Place:
    """Where a step made a NaN or an infinity."""

    operation: str
    """The name of a JAX primitive, or "batch" or "constant"."""
    file: str
    line: int
    """The last line of the user's own that led there, or else of a library's model. It is 0 if there is none."""
    is_backward: bool
    rows: tuple[int, ...]
    """The row that each enclosing scan was at, outermost first, such as a microbatch and a layer."""


@dataclass(frozen=True)
class Diagnosis:
    """The first NaN of a step that reaches its results."""

    made_at: Place | None
    """It is None if the NaN spreads from one that the state had already."""
    device: int | None
    """The lowest rank that made it."""
    infinity: Place | None
    """Where the infinity was made that it comes from, if it does."""
    text: str


def diagnose(found: FirstNan, timetable: Timetable, mesh: Mesh) -> Diagnosis:
    """Translates the times and the block that workers have found."""
    if found.time is None:
        return Diagnosis(None, None, None, "No operation made it: it spreads from a NaN that the state had before.")
    gate, trips = timetable.at(found.time)
    ranks = [rank for rank in range(mesh.size) if gate.block_of(rank) == found.block]
    text, infinity = f"The first such NaN {_describe(gate, trips, _on_devices(ranks, mesh))}", None
    if found.infinity is not None and found.infinity != found.time:
        infinity = _place(*timetable.at(found.infinity))
        text += f"\nIt comes from an infinity, which {_describe(*timetable.at(found.infinity), devices='')}"
    return Diagnosis(
        _place(gate, trips), min(ranks, default=None), infinity, "\n".join(dict.fromkeys(text.split("\n")))
    )


def _place(gate: Gate, trips: list[Trip]) -> Place:
    source = gate.source
    own = [frame[:2] for frame in source.stack if not installed_path(frame.file)] or [(source.file, source.line)]
    return Place(gate.kind, *own[-1], source.is_backward and not source.is_recomputed, tuple(row for _, row in trips))


def _describe(gate: Gate, trips: list[Trip], devices: str) -> str:
    """Returns the rest of a sentence, and then lines with the user's calls and loops."""
    if gate.kind == "batch":
        return f'came with the batch, in the leaf "{gate.array.value.name}"{devices}.'
    place, what = _place(gate, trips), "is a constant" if gate.kind == "constant" else f"was made by `{gate.kind}`"
    lines = [f"{what} {'in the backward pass of' if place.is_backward else 'at'} {gate.source}{devices}."]
    stack = gate.source.stack
    own = [frame for frame in stack if not installed_path(frame.file)][-MOST_FRAMES:]
    for file, line, _ in (*own, *stack[-1:]):
        code = linecache.getline(file, line).strip()
        lines.append(f"  {installed_path(file) or file}:{line}:  {code}")
    lines += [f"  at row {row} of a loop over {loop.op.length} rows, from {loop.source}" for loop, row in trips]
    return "\n".join(lines)


def _on_devices(ranks: list[int], mesh: Mesh) -> str:
    if not ranks:
        return ""
    if len(ranks) == mesh.size > 1:
        return f", on device {ranks[0]} and alike on every other"
    others = f" and alike on {len(ranks) - 1} more" if ranks[1:] else ""
    position = np.unravel_index(ranks[0], tuple(mesh.sizes.values()))
    return f", on device {ranks[0]} ({','.join(map('{}={}'.format, mesh.sizes, position))}){others}"

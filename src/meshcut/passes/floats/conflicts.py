"""Checks a graph against all three rules of decisions.py."""

from collections.abc import Iterable, Iterator

from meshcut.ir import Op, Region
from meshcut.ir.verify import InvalidGraph
from meshcut.passes.floats.decisions import Conflict, Decisions
from meshcut.passes.floats.meetings import find_meetings
from meshcut.rules.rounding import examined_by, name_of


def find_conflicts(decisions: Decisions) -> Iterator[Conflict]:
    """Yields what breaks the first of the rules that is broken. Repairing it often repairs the later ones too."""
    yield from decisions.conflicts() or map(Conflict._make, find_meetings(decisions))


def verify_decisions(graph: Region, made_by: str) -> None:
    """Raises InvalidGraph if a pass has broken one of the rules, or has hidden where a decision came from."""
    ops = list(graph.walk())
    unmarked = (op for op in ops if op.origin is None and op.primitive and examined_by(op))
    if op := next(unmarked, None):
        problem = "it has no origin. Copy it with `Op.clone`"
    elif has_copies(ops) and (conflict := next(find_conflicts(Decisions(graph)), None)):
        op = conflict.decision
        problem = f"it depends on two copies of one {conflict.first.type}, which may differ. Call `decide_once`"
    else:
        return
    raise InvalidGraph(
        f'After {made_by}, rounding could flip the "{name_of(op)}" at {op.source}: {problem}.\n'
        "This is a fault in Meshcut; please report it."
    )


def has_copies(ops: Iterable[Op]) -> bool:
    """Returns whether two of the operations have the same origin, apart from those that only rearrange data."""
    origins = [op.origin for op in ops if op.origin is not None and op.name not in ("broadcast_in_dim", "iota")]
    return len(set(origins)) < len(origins)

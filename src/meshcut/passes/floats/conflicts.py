"""Checks a graph against all three rules of decisions.py."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar

from meshcut.ir import Op, Region
from meshcut.ir.verify import InvalidGraph
from meshcut.passes.floats.decisions import Conflict, Decisions
from meshcut.passes.floats.meetings import find_meetings
from meshcut.rules.rounding import examined_by, name_of

_cleared = ContextVar[list[object] | None]("cleared", default=None)
"""Holds the contents of the graph in which the running pass last found no conflict, if there was one."""


def find_conflicts(decisions: Decisions) -> Iterator[Conflict]:
    """Yields what breaks the first of the rules that is broken. Repairing it often repairs the later ones too."""
    yield from decisions.conflicts() or map(Conflict._make, find_meetings(decisions))


def conflicts_in(graph: Region) -> tuple[Decisions, list[Conflict]]:
    """Analyses a graph, and notes for `verifying_decisions` if it breaks no rule."""
    conflicts = list(find_conflicts(decisions := Decisions(graph)))
    if not conflicts and (cleared := _cleared.get()) is not None:
        cleared[:] = [_contents(graph)]
    return decisions, conflicts


@contextmanager
def verifying_decisions(graph: Region, made_by: str) -> Iterator[None]:
    """Runs a pass, and then `verify_decisions`, unless the pass has itself analysed the very graph that it leaves."""
    token = _cleared.set(cleared := list[object]())
    try:
        yield
    finally:
        _cleared.reset(token)
    verify_decisions(graph, made_by, is_analysed=bool(cleared) and cleared == [_contents(graph)])


def _contents(graph: Region) -> object:
    """Returns a record of everything in a graph that a pass can change. Values and operations compare by identity."""
    return [
        (
            tuple(region.params),
            tuple(region.results),
            [
                (op, op.name, op.origin, op.source, _Same(op.attributes), (*op.operands,), (*op.results,))
                for op in region.ops
            ],
        )
        for region in graph.walk_regions()
    ]


class _Same:
    """A copy of an operation's attributes that compares them by identity, since some are arrays."""

    def __init__(self, attributes: Mapping[str, object]):
        self._values = tuple(attributes.values())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and list(map(id, self._values)) == list(map(id, other._values))


def verify_decisions(graph: Region, made_by: str, is_analysed: bool = False) -> None:
    """Raises InvalidGraph if a pass has broken one of the rules, or has hidden where a decision came from."""
    ops = list(graph.walk())
    unmarked = (op for op in ops if op.origin is None and op.primitive and examined_by(op))
    if op := next(unmarked, None):
        problem = "it has no origin. Copy it with `Op.clone`"
    elif not is_analysed and has_copies(ops) and (conflict := next(find_conflicts(Decisions(graph)), None)):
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

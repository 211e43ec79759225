"""Names a group of operations as the user's code does, for the sentences that say what a rewrite did."""

import itertools
from collections import Counter
from collections.abc import Iterable

from meshcut.ir import Op, Region, Source
from meshcut.ir.graph import Frame
from meshcut.rules import rule_for

MOST = 0.9
"""A function accounts for a group if it makes this fraction of its operations, and of its heavy ones."""


def describe_code(ops: Iterable[Op]) -> str:
    """Names the innermost function that accounts for some operations, with its lines: "`Block` (model.py:80-91)".

    A layer is thus named, and not the norm that it calls, though the norm may have more operations.
    """
    known = [op for op in Region([], list(ops), []).walk() if op.source.stack]
    heavy = [op for op in known if op.primitive and (rule := rule_for(op)) and rule.is_heavy]
    inside, frames = known, list[Frame]()
    for depth in itertools.count():
        called = [op for op in inside if depth < len(op.source.stack)]
        counts = Counter(op.source.stack[depth]._replace(line=0) for op in called)
        commonest = max(counts, key=counts.__getitem__, default=None)
        inside = [op for op in called if op.source.stack[depth]._replace(line=0) == commonest]
        is_most = len(inside) >= MOST * len(known) and len(set(heavy) & set(inside)) >= MOST * len(heavy)
        if not inside or (frames and not is_most):
            break
        frames = [op.source.stack[depth] for op in inside]
    if not frames:
        return str(Source())
    first, last = min(frames), max(frames)
    lines = str(Source(first.file, first.line)) + (f"-{last.line}" if last.line > first.line else "")
    return f"`{name}` ({lines})" if (name := _short_name(first.function)) else lines


def _short_name(qualified: str) -> str:
    """Returns "Block" for "build.<locals>.Block.__call__", and nothing for a lambda or a comprehension."""
    name = qualified.rpartition("<locals>.")[2].removesuffix(".__call__").removesuffix(".forward")
    return "" if "<" in name else name

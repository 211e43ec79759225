"""Names a group of operations as the user's code does, for the sentences that say what a rewrite did."""

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence

from meshcut.ir import Op, Region, Source
from meshcut.ir.graph import Frame
from meshcut.rules import rule_for

MOST = 0.9
"""A function accounts for a group if it makes this fraction of its operations, and of its heavy ones."""


def describe_code(ops: Iterable[Op]) -> str:
    """Names the innermost function that accounts for some operations, with its lines: "`Block` (model.py:80-91)".

    A layer is thus named, and not the norm that it calls, though the norm may have more operations.
    """
    if not (frames := [stack[-1] for stack in _calls_behind(ops)]):
        return str(Source())
    first, last = min(frames), max(frames)
    lines = str(Source(first.file, first.line)) + (f"-{last.line}" if last.line > first.line else "")
    return f"`{name}` ({lines})" if (name := _short_name(first.function)) else lines


def caller_of(ops: Sequence[Op]) -> Source:
    """Returns the innermost line that accounts for some operations, such as the call of a layer in a Python loop."""
    if not (stacks := _calls_behind(ops)):
        return ops[0].source
    stack = stacks[len(stacks) // 2]
    if len(stack) > 1 and any(other[-1] != stack[-1] for other in stacks):
        stack = stack[:-1]
    return Source(stack[-1].file, stack[-1].line, ops[len(ops) // 2].phase, stack)


def _calls_behind(ops: Iterable[Op]) -> list[tuple[Frame, ...]]:
    """Returns the call stack of each operation that the innermost accounting function makes, down to that function."""
    known = [op for op in Region([], list(ops), []).walk() if op.source.stack]
    heavy = {op for op in known if op.primitive and (rule := rule_for(op)) and rule.is_heavy}
    inside, stacks = known, list[tuple[Frame, ...]]()
    for depth in itertools.count():
        functions = {op: op.source.stack[depth]._replace(line=0) for op in inside if depth < len(op.source.stack)}
        commonest = Counter(functions.values()).most_common(1)
        inside = [op for op, function in functions.items() if function == commonest[0][0]]
        is_most = len(inside) >= MOST * len(known) and len(heavy.intersection(inside)) >= MOST * len(heavy)
        if not inside or (stacks and not is_most):
            break
        stacks = [op.source.stack[: depth + 1] for op in inside]
    return stacks


def _short_name(qualified: str) -> str:
    """Returns "Block" for "build.<locals>.Block.__call__", and nothing for a lambda or a comprehension."""
    name = qualified.rpartition("<locals>.")[2].removesuffix(".__call__").removesuffix(".forward")
    return "" if "<" in name else name

"""The parts that both rematerialization passes share: finding the operations behind some values, and repeating them."""

from collections.abc import Collection, Iterable, Sequence

from meshcut.ir import Op, Value
from meshcut.ir.graph import Renaming
from meshcut.ir.phases import mark_backward


def slice_for(ops: Sequence[Op], wanted: Iterable[Value], known: Collection[Value] = ()) -> list[Op]:
    """Returns those of `ops` that are needed to compute `wanted`, if the values in `known` are available already."""
    needed, found = set(wanted), []
    for op in reversed(ops):
        if any(result in needed and result not in known for result in op.results):
            needed.update(op.operands)
            found.append(op)
    return found[::-1]


def recomputed(ops: Sequence[Op], renaming: Renaming) -> list[Op]:
    """Returns copies of `ops` that belong to the backward pass. Their results are added to `renaming`."""
    copies = [op.clone(renaming) for op in ops]
    for copy in copies:
        mark_backward(copy)
    return copies

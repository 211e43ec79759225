"""The parts that both rematerialization passes share: finding the operations behind some values, and repeating them."""

from collections.abc import Collection, Iterable, Sequence

from meshcut.ir import Op, Phase, Source, Value
from meshcut.ir.graph import Renaming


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
        for op in (copy, *(nested for region in copy.regions for nested in region.walk())):
            op.source = op.source._replace(phase=Phase.BACKWARD)
    return copies


def describe_lines(ops: Iterable[Op]) -> str:
    """Names the range of lines that some operations come from, in the file that has most of them: "model.py:80-91"."""
    by_file: dict[str, list[Source]] = {}
    for op in ops:
        if op.source.file:
            by_file.setdefault(op.source.file, []).append(op.source)
    sources = max(by_file.values(), key=len, default=[Source()])
    first, last = (extreme(sources, key=lambda source: source.line) for extreme in (min, max))
    return str(first) if first.line == last.line else f"{first}-{last.line}"

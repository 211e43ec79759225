"""Follows the flow of data through a list of instructions. Each set that is returned keeps the list's order."""

from collections.abc import Iterable

from meshcut.spmd.program import Array, Instruction


def with_ancestors(ends: Iterable[Instruction], order: list[Instruction]) -> dict[Instruction, None]:
    """Returns some instructions, and all in `order` that they depend on."""
    found, needed = set(ends), set[Array]()
    for each in reversed(order):
        if each in found or not needed.isdisjoint(each.results):
            found.add(each)
            needed.update(each.operands)
    return dict.fromkeys(filter(found.__contains__, order))


def with_descendants(starts: Iterable[Instruction], order: list[Instruction]) -> dict[Instruction, None]:
    """Returns some instructions, and all in `order` that depend on them."""
    found, made = set(starts), set[Array]()
    for each in order:
        if each in found or not made.isdisjoint(each.operands):
            found.add(each)
            made.update(each.results)
    return dict.fromkeys(filter(found.__contains__, order))

"""Decides whether two operations are the same code applied to different values."""

from collections.abc import Hashable

from meshcut.ir import Op, Region, Value
from meshcut.ir.printer import describe_constant


def kind_of(op: Op) -> Hashable:
    """Returns a key that is equal for operations which differ only in their operands, constant or not."""
    types = [value.type for value in (*op.operands, *op.results)]
    key = (op.name, len(op.operands), *op.attributes.items(), *types, *map(_code_of, op.regions))
    try:
        hash(key)
    except TypeError:
        return op
    return key


def _code_of(region: Region) -> Hashable:
    defined = [*region.params, *(result for op in region.ops for result in op.results)]
    numbers = {value: number for number, value in enumerate(defined)}

    def names(values: list[Value]) -> tuple[int | str, ...]:
        return tuple(numbers[value] if value.constant is None else describe_constant(value) for value in values)

    return tuple((kind_of(op), names(op.operands)) for op in region.ops), names(region.results)

"""Keeps out of the scans the small arrays that every layer computes alike, such as a causal mask or rotary tables.

XLA merges such repeats in unrolled code, and JAX hoists them out of a scan as it differentiates it. Left inside, they
would be computed in every trip, and stacked for the backward pass.
"""

from collections.abc import Sequence

from meshcut.ir import Region
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.rollup.trips import Series, operand_series, result_series

SMALL_FRACTION = 1 / 64
"""A hoisted array lives as long as the loops, so it may be at most this fraction of the table's average array."""


def merge_invariant_columns(region: Region, columns: Sequence[tuple[int, ...]]) -> set[tuple[int, ...]]:
    """Returns the columns whose operations all compute the same, and gives their users the earliest one's results."""
    sizes = [result.type.bytes for column in columns for result in region.ops[column[0]].results]
    most_bytes = SMALL_FRACTION * sum(sizes) / len(sizes)
    invariant, renaming = set(), Renaming()
    for column in columns:
        ops = [region.ops[position] for position in sorted(column)]
        operands = (tuple(renamed(series, renaming)) for series in operand_series(ops))
        is_small = all(result.type.bytes <= most_bytes for result in ops[0].results)
        if is_small and all(len(set(series)) == 1 or are_equal_constants(series) for series in operands):
            invariant.add(column)
            renaming.update((value, series[0]) for series in result_series(ops) for value in series[1:])
    region.substitute(renaming)
    return invariant


def are_equal_constants(series: Series) -> bool:
    """Returns whether all the values are constants with the same bits."""
    if any(value.constant is None for value in series):
        return False
    arrays = list({id(value.constant): value.constant for value in series}.values())
    if len(arrays) > 1 and series[0].type.is_key:
        return False
    return all(array.tobytes() == arrays[0].tobytes() for array in arrays[1:])

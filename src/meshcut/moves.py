"""Decides whether a source that a function calls may be moved to its place. Schedules and commands both ask here.

A source is moved only if its calls are seen to count up from 0, and if no stored rows of the batch go by the batch's
number. Any other keeps the calls that the job makes, and if that would repeat or skip examples, the job is refused.
"""

from collections.abc import Callable, Collection, Iterable

import jax
import numpy as np

from meshcut.holdings import held_by
from meshcut.other_rows import Experiments
from meshcut.places import HandOver
from meshcut.turns import FIRST_BATCHES, MOST_PROBED, Calls, Name, Placed, probe

Batch = Callable[[int], object]


def with_own_positions(
    batch: Batch, called: Iterable[Calls], hand_over: HandOver | None = None, counting: Collection[int] = ()
) -> set[int]:
    """Returns the `Order.hash` of each source whose calls are not seen to count from 0, as in `source(n + 100)`.

    It need not search for the first call of one that gets the batch's own number, or that is known to be `counting`.
    """
    wanted = {each.turn.source.order.hash for each in called if each.first != each.batch and not each.turn.begins}
    wanted -= set(counting)
    is_shifted: dict[int, bool] = {}
    for number in range(MOST_PROBED):
        if number not in FIRST_BATCHES and wanted <= is_shifted.keys():
            break
        for (_, order), calls in probe(batch, [number], hand_over).items():
            is_shifted.setdefault(order, calls.first not in (calls.turn.first_call, number))
    return {order for order in wanted | is_shifted.keys() if is_shifted.get(order, True)}


def going_back(batch: Batch, last: int, hand_over: HandOver | None = None) -> set[Name]:
    """Returns the turns whose calls do not count up as far as this batch, as in `source(n % 100)` or `source(0)`.

    No batch that is made lies twice as far as the one before, so a cycle of any length shows as a fall.
    """
    numbers = {(last >> halved) + more for halved in range(last.bit_length()) for more in range(4)}
    seen: dict[Name, list[int]] = {}
    for number in sorted({*FIRST_BATCHES, *numbers}):
        for name, calls in probe(batch, [number], hand_over).items():
            seen.setdefault(name, []).append(calls.first)
    return {
        name
        for name, firsts in seen.items()
        if firsts != sorted(firsts) or (len(firsts) > len(FIRST_BATCHES) and firsts[0] == firsts[-1])
    }


def is_tied(batch: Batch, source: Placed, near: int, is_new: bool) -> bool:
    """Returns whether moving a source, which batch `near` calls, may part it from stored rows (see other_rows.py)."""

    def find_tables() -> list[object]:
        """Such rows may not be seen to run out, since JAX takes the last for any index beyond it."""
        held = (each for each in held_by(batch, Placed) if each is not getattr(source, "_dataset", None))
        tables = (x for x in held if type(x) in (list, tuple) or (isinstance(x, np.ndarray | jax.Array) and x.ndim))
        return [each for each in tables if 0 < len(each) == source.order.length]

    return not isinstance(batch, Placed) and Experiments(batch, source, near).find_stored_rows(is_new, find_tables)


def sources_in(batch: Batch) -> list[Placed]:
    """Returns the sources that a function can be seen to refer to, however rarely it calls them."""
    return [each for each in held_by(batch, Placed) if issubclass(type(each), Placed)]

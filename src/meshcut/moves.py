"""Decides whether a source that a function calls may be moved to its place. Schedules and commands both ask here.

A source is moved only if its calls are seen to count up from 0, and if no stored rows of the batch go by the batch's
number. Any other keeps the calls that the job makes, and if that would repeat or skip examples, the job is refused.
"""

import contextlib
import gc
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np

from meshcut.nests import leaves_in
from meshcut.objects import closure_of, names_in
from meshcut.own_code import is_model_file, is_users_module
from meshcut.places import HandOver
from meshcut.rows import Rows
from meshcut.turns import FIRST_BATCHES, MOST_PROBED, Calls, Name, Placed, probe

Batch = Callable[[int], object]
OTHER_ROWS = (
    "The job's {source} is to be moved to its place, but its batches have other rows that go by the batch's number, "
    "and those would not move with it. If they belong together, as images and labels do, put them in one dataset. If "
    "not, number the source's calls yourself: source(n - {batch}) begins at its first example."
)
_DRAWING = re.compile(r"^rand|random|rng|^Generator$|manual_seed|bernoulli|^normal$", re.IGNORECASE)
_COMPARED_ROWS = 4
_MOST_SEARCHED = 20_000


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


def obstacle(batch: Batch, source: Placed, near: int, is_new: bool) -> str | None:
    """Returns why a source may not be moved, if that would part it from stored rows that go by the batch's number.

    They count as stored if the function holds something with an entry for each example. Otherwise they may be noise
    or seeds, and count only if they are lazy or the corpus is new, and the code draws no random numbers.
    """
    executed: set[CodeType] = set()
    lazy: list[bool] = []
    if isinstance(batch, Placed) or sys.getprofile():
        return None

    def watched(number: int) -> list[Any]:
        sys.setprofile(lambda frame, *_: executed.add(frame.f_code))
        try:
            made = [(leaf, _first_rows(leaf, source.batch_size)) for leaf in leaves_in(batch(number))]
            lazy[:] = [isinstance(leaf, Rows) for leaf, rows in made if rows is not None]
            return [rows for _, rows in made]
        finally:
            sys.setprofile(None)

    if not (others := _other_rows(watched, source, near)):
        return None
    names = (x for code in executed for x in (code.co_names if is_model_file(code.co_filename) else ()))
    draws = any(map(_DRAWING.search, names)) or any("jax/_src/random" in code.co_filename for code in executed)
    is_suspect = not draws and (is_new or any(is_lazy for at, is_lazy in enumerate(lazy) if at in others))
    tables = (x for x in _held_by(batch) if type(x) in (list, tuple) or (isinstance(x, np.ndarray) and x.ndim))
    own = getattr(source, "_dataset", None)
    if not is_suspect and not any(0 < len(each) == source.order.length and each is not own for each in tables):
        return None
    return OTHER_ROWS.format(source=type(source).__name__.strip("_"), batch=near)


def _first_rows(leaf: Any, batch_size: int) -> np.ndarray | None:
    with contextlib.suppress(TypeError):  # NumPy has no such dtype.
        if getattr(leaf, "shape", ()) and leaf.shape[0] % batch_size == 0:
            return np.array(leaf[:_COMPARED_ROWS] if isinstance(leaf, Rows) else leaf)
    return None


def _other_rows(batch: Callable[[int], list[Any]], source: Placed, near: int) -> list[int]:
    """Returns the positions of the leaves whose rows follow from the batch's number, and not from its sources.

    It gives the job false rows for that, so it leaves alone a function that keeps its batches.
    """

    def made(number: int, call: int | None) -> list[np.ndarray]:
        leaves: list[np.ndarray] = []

        def make(number: int) -> None:
            leaves.extend(each for each in batch(number) if each is not None)

        called = probe(make, [number], HandOver(), "sample" if call is None else "read", call).values()
        return leaves if any(each.turn.source.own_name == source.own_name for each in called) else []

    numbers = (each for each in (*FIRST_BATCHES, *range(near, near + 8)) if made(each, None) and made(each, None)[1:])
    if (first := next(numbers, None)) is None or (second := next((x for x in numbers if x != first), None)) is None:
        return []
    compared = zip(made(first, 0), made(first, 1), made(second, 0), strict=False)
    return [
        at
        for at, (rows, moved, later) in enumerate(compared)
        if rows.tobytes() == moved.tobytes() != later.tobytes() and (len(rows) == 1 or (rows != rows[0]).any())
    ]


def sources_in(batch: Batch) -> list[Placed]:
    """Returns the sources that a function can be seen to refer to, however rarely it calls them."""
    return [each for each in _held_by(batch) if issubclass(type(each), Placed)]


def _held_by(batch: Batch) -> Iterator[Any]:
    """Yields what a function refers to, without looking into sources."""
    seen, waiting = set[int](), list[Any]([batch])
    for value in waiting:
        if id(value) in seen or len(seen) > _MOST_SEARCHED or isinstance(value, type | ModuleType | FrameType):
            continue
        seen.add(id(value))
        yield value
        if issubclass(type(value), Placed):
            continue
        if type(value) is FunctionType:
            names = names_in(value.__code__)
            used = [*closure_of(value).values(), *map(value.__globals__.get, names)]
            modules = [vars(each) for each in used if type(each) is ModuleType and is_users_module(each)]
            waiting += [*used, *(each.get(name) for each in modules for name in names)]
            waiting += [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
        elif not (type(value) in (list, tuple, dict, set) and len(value) > _MOST_SEARCHED // 4):
            waiting += gc.get_referents(value)

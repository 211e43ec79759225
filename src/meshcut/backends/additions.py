"""Defines an addition: a function that joins a bundle while its workers run, and that takes the state as they hold it.

An addition is one of the bundle's own functions for a batch of other shapes, or a function that a caller has given.
The name of the first kind lists the shapes of the batch's leaves, so the name alone says what to compile:

    step//4x96,4x96,        `step`, for two leaves of 4 x 96 and a scalar
    step//4x96,4x96,//1     the same, as a run's first step
"""

from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from meshcut.backends.bounds import memory_figures, slot_bytes
from meshcut.backends.effects import Effect
from meshcut.backends.executable import SHAPES, Bundle, Executable, own_name
from meshcut.backends.registry import backend_for

MOST_HELD = 64
MOST_CODE_BYTES = 1 << 29
"""A worker holds at most this many additions, and this much of their code besides that of the latest."""

_FIRST = SHAPES + "1"

Shape = tuple[int, ...]


class Addition(msgspec.Struct, frozen=True, tag=True):
    """One function that has been certified beside a bundle."""

    name: str
    executable: Executable
    effects: tuple[Effect, ...]
    program_hash: str
    """The hash of its per-device program."""
    record: dict[str, str] = {}
    """What a step that it takes adds to `DataRecord.steps`. An evaluation may be edited, and so has none."""


def name_with_shapes(function: str, shapes: Iterable[Shape], is_first: bool = False) -> str:
    """Returns the name of one of a bundle's functions for a batch of these shapes."""
    return function + SHAPES + ",".join("x".join(map(str, shape)) for shape in shapes) + _FIRST * is_first


def shapes_in(name: str) -> list[Shape]:
    """Returns the shapes that `name_with_shapes` was given."""
    return [tuple(map(int, filter(None, each.split("x")))) for each in name.split(SHAPES)[1].split(",")]


def is_first_step(name: str) -> bool:
    """Returns whether the name of an addition says that it is for a run's first step."""
    return name.count(SHAPES) > 1


def other_shapes(bundle: Bundle, name: str) -> str:
    """Lists for the user the leaves that have other shapes in the name of an addition than in the bundle."""
    leaves = zip(bundle.batch_of(own_name(name)), shapes_in(name), strict=True)
    changed = [f"{leaf.name or 'the array'} {list(shape)}" for leaf, shape in leaves if shape != leaf.shape]
    return ", ".join(changed[:3]) + f" and {len(changed) - 3} more" * (len(changed) > 3)


def beside(bundle: Bundle, additions: Collection[Addition]) -> Bundle:
    """Returns a bundle with some additions. Its figures stay those of the bundle alone."""
    functions = bundle.functions | {each.name: each.executable for each in additions}
    effects = bundle.effects | {each.name: each.effects for each in additions if each.effects}
    return replace(bundle, functions=functions, effects=effects)


def with_additions(bundle: Bundle, additions: Collection[Addition]) -> Bundle:
    """Returns a bundle with some additions, and with the bounds of a worker that holds them all."""
    if not additions:
        return bundle
    backend, wider = backend_for(bundle.engine, bundle.target), beside(bundle, additions)
    before, after = (
        memory_figures(backend, each.functions, bundle.mesh, bundle.target, bundle.cap_bytes)
        for each in (bundle, wider)
    )
    growth_bytes = after.peak_bytes - before.peak_bytes
    peak_bytes = bundle.peak_bytes + growth_bytes
    # A worker loads an addition while it holds the state. Stand-ins hold a device's arrays too, with wider floats.
    loading_bytes = max(each.executable.loading_bytes for each in additions)
    process_growth_bytes = after.process_bytes - before.process_bytes + 2 * growth_bytes * bundle.has_stand_ins
    return replace(
        wider,
        peak_bytes=peak_bytes,
        process_bytes=bundle.process_bytes + process_growth_bytes + loading_bytes,
        slot_bytes=bundle.slot_bytes and slot_bytes(wider.functions, bundle.target, peak_bytes, bundle.cap_bytes),
    )


def fits(bundle: Bundle) -> bool:
    """Returns whether a bundle is within its cap."""
    return bundle.cap_bytes is None or bundle.peak_bytes <= bundle.cap_bytes


def latest_that_fit(bundle: Bundle, additions: list[Addition]) -> list[Addition]:
    """Returns as many of the last additions as a worker may hold together. The very last is certified to fit."""
    held = additions[-MOST_HELD:]
    while len(held) > 1 and (_code_bytes(held[:-1]) > MOST_CODE_BYTES or not fits(with_additions(bundle, held))):
        del held[0]
    return held


def worst_bounds(bundle: Bundle, additions: Collection[Addition]) -> tuple[int, int]:
    """Returns bounds on `peak_bytes` and `process_bytes`, whichever of some additions a worker holds."""
    every = with_additions(bundle, additions)
    peak_bytes = min(every.peak_bytes, bundle.cap_bytes or every.peak_bytes)
    most_code_bytes = MOST_CODE_BYTES + max(each.executable.loaded_bytes for each in additions)
    return peak_bytes, every.process_bytes - max(_code_bytes(additions) - most_code_bytes, 0)


def _code_bytes(additions: Iterable[Addition]) -> int:
    return sum(each.executable.loaded_bytes for each in additions)

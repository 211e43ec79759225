"""Pauses Python's cycle collector for work that makes very many objects."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

_MANY_OBJECTS = 200_000
"""So many objects have outlived their block, and are mostly kept for good. Each scan of them takes a second."""


@contextmanager
def without_garbage_collection() -> Iterator[None]:
    """Pauses the collector, which would scan the live objects of a large graph or syntax tree again and again."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            if gc.get_count()[0] > _MANY_OBJECTS:
                count_all_as_old()
            gc.enable()


def count_all_as_old() -> None:
    """Moves every object to the collector's oldest generation, which saves the two scans that it would survive."""
    if not gc.get_freeze_count():  # Otherwise this would thaw what the process has frozen on purpose.
        gc.freeze()
        gc.unfreeze()

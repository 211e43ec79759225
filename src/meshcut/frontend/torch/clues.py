"""Watches what recorded code uses, but what cannot be put under the rules for variables.

That is a package's registry that is large or that other threads may change, a tokenizer, and a compiled library. None
can be undone or hold a tripwire, and a change need not matter: Transformers sets a tokenizer's padding at every call.
So a change is only a *clue*. The code is then recorded again as things are, and is stale if it gives another graph.
"""

import gc
import io
import logging
import operator
import os
import threading
import time
import types
from collections.abc import Callable, Hashable, Mapping
from functools import cache
from typing import Any, cast

import numpy as np
import torch

from meshcut.frontend.torch.holders import COPIED_BYTES
from meshcut.frontend.torch.objects_in_c import is_compiled, is_tokenizer, settings_of_tokenizer

_MOST_PARTS = 100_000
"""Comparing so many takes a few milliseconds. What lies deeper in a registry is not watched."""
FREE_S, _SHARE = 10.0, 0.05
"""A clue's trials may take so long, and then this share of the time. Some never stop changing, as a progress bar's."""
_VALUES = frozenset({type(None), bool, int, float, str, bytes})
_NO_DATA: tuple[type, ...] = (
    *(type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, types.FrameType, types.GeneratorType),
    *(logging.Filterer, threading.Thread, io.IOBase, type(os.environ), torch.Tensor, *_VALUES),
)


class Clue:
    """What an object shows of its state, at one moment. Reading it runs none of the object's Python."""

    def __init__(self, thing: Any) -> None:
        self.thing, self.is_blind = thing, is_compiled(thing)
        found, level, count = dict[int, Any](), [] if self.is_blind else [thing], 0
        while level := [*{id(x): x for x in level if id(x) not in found and _is_data(cast(Any, type(x)))}.values()]:
            if (count := count + len(parts := gc.get_referents(*level))) > _MOST_PARTS and found:
                break
            found |= {id(each): each for each in level}
            level = parts
        self._holders, self.may_change = list(found.values()), self.is_blind or bool(found)
        self._tokenizers = list(filter(is_tokenizer, self._holders))
        self._arrays = [x for x in self._holders if type(x) is np.ndarray and x.nbytes <= COPIED_BYTES]
        self._parts, self._in_c = gc.get_referents(*self._holders), self._read_in_c()

    def _read_in_c(self) -> tuple[Any, ...]:
        return *map(settings_of_tokenizer, self._tokenizers), *(each.tobytes() for each in self._arrays)

    def renewed(self) -> "Clue":
        """Returns the clue as it is now, which is this one if nothing has changed."""
        parts = gc.get_referents(*self._holders)
        is_same = len(parts) == len(self._parts) and all(map(operator.is_, parts, self._parts))
        return self if is_same and self._read_in_c() == self._in_c else Clue(self.thing)

    def recurring_state(self) -> Hashable:
        """Returns the whole state if a later one can be told to be the same, and else None."""
        return self._in_c if is_tokenizer(self.thing) else None


class Clues:
    """Holds a trial whenever one of some clues is new. `repeats` records the code again, and compares the graphs."""

    def __init__(self, clues: Mapping[str, Clue], repeats: Callable[[], bool]) -> None:
        """The `clues` are as the code has last met them, by their paths."""
        self._clues, self._repeats = {path: clue for path, clue in clues.items() if clue.may_change}, repeats
        self._harmless = {(path, clue.recurring_state()) for path, clue in clues.items()}
        self._began_at, self._spent_s, self._is_in_doubt = time.monotonic(), dict.fromkeys(clues, 0.0), False

    def doubt(self) -> None:
        """Takes each compiled library for changed, since it shows nothing."""
        self._is_in_doubt = True

    def find_stale(self) -> str | None:
        """Returns the path of a clue that has changed, if the code now computes something else."""
        allowed_s = FREE_S + _SHARE * ((began_at := time.monotonic()) - self._began_at)
        now = {path: clue.renewed() for path, clue in self._clues.items() if self._spent_s[path] <= allowed_s}
        changed = [(path, clue.recurring_state()) for path, clue in now.items() if clue is not self._clues[path]]
        suspects = [path for path, state in changed if state is None or (path, state) not in self._harmless]
        suspects += [path for path, clue in now.items() if clue.is_blind and self._is_in_doubt]
        if suspects and not self._repeats():
            return suspects[0]
        for path in suspects:
            self._spent_s[path] += time.monotonic() - began_at
        self._harmless.update(changed)
        self._clues |= now  # If the trial has changed one, the next step would meet that, so it needs another.
        self._is_in_doubt = False
        return None


@cache
def _is_data(kind: Any) -> bool:
    return not issubclass(kind, _NO_DATA) and not str(kind.__module__).startswith("meshcut.")

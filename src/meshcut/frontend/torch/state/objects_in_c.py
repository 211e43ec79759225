"""Reads the state of an object in C that has no attributes to look into. Most show it to pickle."""

import contextlib
import io
import pickle
import sys
import warnings
from collections.abc import Callable
from functools import cache
from types import MethodDescriptorType
from typing import Any

from meshcut.project.own_code import FRAMEWORKS

UNKNOWN = "a state that cannot be read"
"""What a holder has for an object that may change without showing it."""
_MOST_BYTES = 1 << 16
_TRUSTED = FRAMEWORKS | {"builtins", "types", "typing", "weakref", "re", "_abc", "_contextvars", "_struct", "_csv"}
_TRUSTED |= {"_thread", "_multiprocessing", "tokenizers", "tiktoken", "safetensors", "pydantic_core", "pyarrow"}
"""The objects of these packages change in no way that a result depends on, or else the tape shows it."""
_too_large: set[tuple[type, int]] = set()
"""The class and the id of each object that is not compared. A small one of the same class still is."""


class _Small(io.BytesIO):
    def write(self, data: Any, /) -> int:
        if self.tell() + memoryview(data).nbytes > _MOST_BYTES:
            raise OverflowError
        return super().write(data)


@cache
def may_change_unseen(kind: Any) -> bool:
    """Tells whether a class in C has public methods, and is no function, descriptor or value such as a date."""
    names = {name for each in kind.__mro__ for name in vars(each)}
    is_value = kind.__hash__ not in (None, object.__hash__)
    is_trusted = str(kind.__module__).partition(".")[0] in _TRUSTED
    return any(name[0] != "_" for name in names) and not (is_trusted or is_value or names & {"__call__", "__get__"})


def state_in_c(thing: Any) -> bytes | str | None:
    """Returns an object's pickle, or `UNKNOWN` if it has none. One as large as a dataset is not compared."""
    if (identity := (type(thing), id(thing))) in _too_large:
        return None
    pickler = pickle.Pickler(file := _Small(), pickle.HIGHEST_PROTOCOL)
    pickler.fast = True  # The bytes then do not depend on which equal parts are one object.
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        try:
            pickler.dump(thing)
        except OverflowError:
            _too_large.add(identity)
            return None
        return file.getvalue()
    return UNKNOWN


def restorer_of(thing: Any) -> Callable[[], object] | None:
    """Returns a function that gives a library's object in C its present state again, as for a tokenizer."""
    package = str(type(thing).__module__).partition(".")[0]
    if package in FRAMEWORKS or package in sys.stdlib_module_names:
        return None
    if isinstance(getattr(type(thing), "__setstate__", None), MethodDescriptorType):
        with contextlib.suppress(Exception):
            if isinstance(state := thing.__getstate__(), bytes):
                return lambda: thing.__getstate__() == state or thing.__setstate__(state)
    return None

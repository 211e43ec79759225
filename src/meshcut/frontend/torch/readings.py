"""Lists the Python values that a caller's function can read, so that it is recorded again once one has changed.

Unlike heap.py, it follows only the attributes that the user's code names. Otherwise a trainer's method would be
recorded again whenever the trainer had counted a step or logged a loss.
"""

import enum
import inspect
import sys
import types
from collections.abc import Callable, Hashable, Iterable
from functools import partial
from typing import Any

import numpy as np
import torch
import xxhash

from meshcut.objects import Visit, Walk, closure_of, delegates_of, names_in
from meshcut.own_code import installed_path, is_users_file, is_users_function

_ATOMS = (type(None), int, float, complex, str, bytes, range, slice, enum.Enum, np.generic, torch.dtype)
_ARRAYS, _COLLECTIONS = (torch.Tensor, np.ndarray), (list, tuple, set, frozenset)


def readings_of(function: Callable[..., Any]) -> Hashable:
    """Returns a hash of the numbers, texts and arrays that a function reaches through its closure and its globals."""
    names = {"__call__": None}
    while True:
        count, walk = len(names), Walk(partial(_read, names), nearest_first=True)
        walk.reach([function])
        readings = [visit.found for visit in walk.finish()]
        if len(names) == count:  # A helper may name an attribute of an object that was visited before it.
            return xxhash.xxh3_128_digest(repr(readings).encode())


def _read(names: dict[str, None], walk: Walk, visit: Visit) -> Any:
    """Describes an object, and adds to `names` those that its code mentions."""
    thing = visit.thing
    if isinstance(thing, _ARRAYS):
        return thing.shape, thing.dtype, _hash_of(thing)
    parts = [part if isinstance(part, _ATOMS) else [walk.reach(part)[0].number] for part in _parts_of(thing, names)]
    return id(thing.__code__ if inspect.isfunction(thing) else type(thing)), parts


def _parts_of(thing: Any, names: dict[str, None]) -> Iterable[Any]:
    if isinstance(thing, types.FunctionType):
        yield from (closure_of(thing), thing.__defaults__, thing.__kwdefaults__)
        if is_users_function(thing):
            names.update(dict.fromkeys(own := names_in(thing.__code__)))
            yield from map(thing.__globals__.get, own)
    elif isinstance(thing, dict):
        yield from (*thing, *thing.values())
    elif isinstance(thing, _COLLECTIONS):
        yield from tuple(thing)
    elif isinstance(thing, property):
        yield thing.fget
    elif delegates := delegates_of(thing):
        yield from delegates.values()
    elif isinstance(thing, torch.nn.Module):
        yield type(thing).forward
        yield from (value for name, value in vars(thing).items() if "hook" not in name)
    elif inspect.isbuiltin(thing) or (inspect.ismodule(thing) and not is_users_file(vars(thing).get("__file__"))):
        yield thing.__name__
    else:
        yield from (inspect.getattr_static(thing, name, None) for name in names)
        if installed_path(getattr(sys.modules.get(type(thing).__module__), "__file__", None) or ""):
            # A library reads the settings of its own objects, such as those of a `GenerationConfig`.
            settings = list(getattr(thing, "__dict__", {}).items())
            yield from (value for name, value in settings if isinstance(value, _ATOMS) and not name.startswith("_"))


def _hash_of(array: torch.Tensor | np.ndarray) -> int:
    """Goes by the bytes, since a write through `Tensor.data` or NumPy leaves no other trace."""
    if isinstance(array, torch.Tensor):
        if not array.is_cpu or array.layout != torch.strided or not array.numel():
            return id(array)
        array = array.detach().resolve_conj().unsqueeze(-1).view(torch.uint8).numpy()
    if isinstance(array, np.memmap) or array.dtype.hasobject:
        return id(array)
    return xxhash.xxh3_64_intdigest(np.ravel(array).view(np.uint8).data)

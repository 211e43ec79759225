"""Finds the objects that a function refers to, without calling it."""

import gc
from collections.abc import Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any

from meshcut.objects import closure_of, names_in
from meshcut.own_code import is_users_module

_MOST_SEARCHED = 20_000


def held_by(function: object, *closed: type) -> Iterator[Any]:
    """Yields what a function refers to, without looking into instances of the `closed` classes."""
    seen, waiting = set[int](), list[Any]([function])
    for value in waiting:
        if id(value) in seen or len(seen) > _MOST_SEARCHED or isinstance(value, type | ModuleType | FrameType):
            continue
        seen.add(id(value))
        yield value
        if issubclass(type(value), closed):
            continue
        if type(value) is FunctionType:
            names = names_in(value.__code__)
            used = [*closure_of(value).values(), *map(value.__globals__.get, names)]
            modules = [vars(each) for each in used if type(each) is ModuleType and is_users_module(each)]
            waiting += [*used, *(each.get(name) for each in modules for name in names)]
            waiting += [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
        elif not (type(value) in (list, tuple, dict, set) and len(value) > _MOST_SEARCHED // 4):
            waiting += gc.get_referents(value)

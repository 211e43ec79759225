"""Replaces library functions for a while, also where a module has imported them under a name of its own."""

import contextlib
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from meshcut.project.own_code import is_users_file, loaded_namespaces

_searched: dict[frozenset[Any], dict[str, int]] = {}
"""For some originals, the modules that have been searched, each with its number of globals."""
_always_searched: set[str] = set()
"""The user's modules, and those that have had any original. A substitute may stand there during a later search."""


@contextlib.contextmanager
def replaced(
    substitutes: Mapping[Any, Any], namespaces: Sequence[dict[str, Any]] = (), in_every_module: bool = True
) -> Iterator[None]:
    """Puts each substitute in place of its original, in `namespaces` and in the globals of every module.

    Modules that are imported in the block get their originals back too.
    """
    references = list(map(sys.getrefcount, substitutes.values()))
    try:
        with replaced_at(sites_of(substitutes, namespaces, in_every_module)):
            yield
    finally:
        if references != list(map(sys.getrefcount, substitutes.values())):  # Something new refers to one.
            originals = [(substitute, original) for original, substitute in substitutes.items()]
            for each in _sites(originals, namespaces, _modules_to_search(substitutes) if in_every_module else {}):
                each.variables[each.name] = each.substitute


class Site(NamedTuple):
    """A global that holds an original."""

    variables: dict[str, Any]
    name: str
    original: Any
    substitute: Any


def sites_of(
    substitutes: Mapping[Any, Any], namespaces: Sequence[dict[str, Any]], in_every_module: bool = True
) -> list[Site]:
    """Returns where `replaced` would put each substitute now."""
    modules = _modules_to_search(substitutes) if in_every_module else {}
    sites = _sites(substitutes.items(), namespaces, modules)
    having, searched = {id(each.variables) for each in sites}, _searched.setdefault(frozenset(substitutes), {})
    for name, variables in modules.items():
        if id(variables) in having or is_users_file(variables.get("__file__")):
            _always_searched.add(name)
        searched[name] = len(variables)
    return sites


def _modules_to_search(originals: Iterable[Any]) -> dict[str, dict[str, Any]]:
    """A search of all modules takes a tenth of a second, so an installed one is searched again only if it has grown."""
    searched, modules = _searched.get(frozenset(originals), {}), loaded_namespaces()
    return {name: x for name, x in modules.items() if searched.get(name) != len(x) or name in _always_searched}


def _sites(
    pairs: Iterable[tuple[Any, Any]], namespaces: Sequence[dict[str, Any]], modules: Mapping[str, dict[str, Any]]
) -> list[Site]:
    by_id, sites = {id(original): substitute for original, substitute in pairs}, []
    for variables in (*modules.values(), *namespaces):
        if not by_id.keys().isdisjoint(map(id, list(variables.values()))):
            sites += [Site(variables, name, x, by_id[id(x)]) for name, x in list(variables.items()) if id(x) in by_id]
    return sites


@contextlib.contextmanager
def replaced_at(sites: Sequence[Site]) -> Iterator[None]:
    """Does what `replaced` does without searching, for those globals that still hold their originals."""
    sites = [each for each in sites if each.variables.get(each.name) is each.original]
    for each in sites:
        each.variables[each.name] = each.substitute
    try:
        yield
    finally:
        for each in sites:
            if each.variables.get(each.name) is each.substitute:
                each.variables[each.name] = each.original


def stand_in(kind: type, create: Callable[..., Any], **methods: Callable[..., Any]) -> Any:
    """Returns a class that passes for one in C, but has these methods and makes its instances with `create`."""
    of_class = {"__call__": create, "__instancecheck__": lambda instance: isinstance(instance, kind)}
    of_class["__subclasscheck__"] = lambda other: issubclass(other, kind)
    meta = type("StandIn", (type(kind),), {name: staticmethod(function) for name, function in of_class.items()})
    return meta(kind.__name__, (kind,), {name: staticmethod(function) for name, function in methods.items()})

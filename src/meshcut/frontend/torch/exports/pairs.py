"""Pairs the modules and the tensors of a trained model with those of the model that its folder opens as."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.nn import Module

Place = tuple[Any, ...]
"""The name of a module's attribute, and the keys that lead to a tensor inside it."""
WRAPPED = ("_orig_mod", "_checkpoint_wrapped_module")
"""The names under which `torch.compile` and `checkpoint_wrapper` hold a module."""
_MOST_ITEMS = 1000
"""A longer list or dict is a table of other things, such as labels."""


class Wrapper(NamedTuple):
    """A place where the trained model holds another module around the one that the library would build."""

    parent: Module
    name: str
    inner: Module


class Pair(NamedTuple):
    """Two modules at the same place, once any wrapper is taken off the trained one."""

    path: str
    trained: Module
    opened: Module


class Pairing:
    """The modules that two models have in common."""

    def __init__(self, trained: Module, opened: Module) -> None:
        self.pairs: list[Pair] = []
        self.wrappers: list[Wrapper] = []
        self.counterparts: dict[Module, Module] = {}
        """The opened module for each trained one, and for each wrapper."""
        self._add("", trained, opened)

    def _add(self, path: str, trained: Module, opened: Module) -> None:
        self.pairs.append(Pair(path, trained, opened))
        self.counterparts[trained] = opened
        theirs = children_of(opened)
        for name, child in children_of(trained).items():
            if name in theirs:
                inner = _beneath_wrappers(child, type(theirs[name]).__name__)
                if inner is not child:
                    self.wrappers.append(Wrapper(trained, name, inner))
                    self.counterparts[child] = theirs[name]
                self._add(f"{path}{name}.", inner, theirs[name])


def children_of(module: Module) -> dict[str, Module]:
    """Returns a module's children. Unlike `named_children`, it has a shared one under each of its names."""
    return {name: child for name, child in vars(module)["_modules"].items() if child is not None}


def _beneath_wrappers(outer: Module, kind: str) -> Module:
    """Returns the module of a class in which `outer` has all its children's weights, or else `outer` itself."""
    module = outer
    while type(module).__name__ != kind:
        children = list(module.children())
        children = [each for each in children if next(each.parameters(), None) is not None] or children
        if len(children) != 1:
            return outer
        module = children[0]
    return module


def pytorchs_wrappers(model: Module) -> list[Wrapper]:
    """Returns the wrappers that need no opened model to be seen. With those in place, some cannot even be saved."""
    places = ((parent, name, children_of(x)) for parent in model.modules() for name, x in children_of(parent).items())
    return [Wrapper(parent, name, inner[key]) for parent, name, inner in places for key in WRAPPED if key in inner]


@contextlib.contextmanager
def taken_off(wrappers: Sequence[Wrapper]) -> Iterator[None]:
    """Returns a context in which each inner module stands in its wrapper's place."""
    with contextlib.ExitStack() as stack:
        for parent, name, inner in wrappers:
            stack.callback(parent.add_module, name, children_of(parent)[name])
            parent.add_module(name, inner)
        yield


def own_tensors(module: Module) -> dict[Place, torch.Tensor]:
    """Returns the tensors that a module holds itself, also outside its `state_dict`."""
    attributes = {name: each for name, each in vars(module).items() if name != "_modules"}
    attributes |= attributes.pop("_parameters") | attributes.pop("_buffers")
    return dict(_tensors_in(attributes, ()))


def _tensors_in(container: Any, place: Place) -> Iterator[tuple[Place, torch.Tensor]]:
    for key, item in container.items() if isinstance(container, dict) else enumerate(container):
        if isinstance(item, torch.Tensor):
            yield (*place, key), item
        elif isinstance(item, dict | list | tuple) and 0 < len(item) <= _MOST_ITEMS and len(place) < 2:
            yield from _tensors_in(item, (*place, key))


def tensors_in(model: Module) -> set[int]:
    """Returns the `id` of each tensor that a module or its submodules hold."""
    return {id(tensor) for module in model.modules() for tensor in own_tensors(module).values()}

"""Records an update by one of PyTorch's optimizers for two parameters of each kind, and copies that for the others.

The update is nearly half of a step's operators. Its functions treat each parameter by itself, so the calls for one
serve for any other whose tensors are laid out alike. The second of a kind shows that a copy is what would be recorded.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import conditionals, values
from meshcut.frontend.torch.symbolic.recordings import ON_DEMAND, Numbering, calls_behind
from meshcut.frontend.torch.symbolic.tensors import Contents, TracedTensor, attach
from meshcut.frontend.torch.symbolic.values import Call, Value
from meshcut.frontend.torch.symbolic.views import Geometry

_NOTES = frozenset({"contents", "place"})
"""A storage with any other note needs the interpreter."""


def updating_by(
    optimizers: Iterable[Any], prefixes: tuple[str, ...], update: Callable[..., None]
) -> contextlib.AbstractContextManager[None]:
    """Returns a context in which `update` gets the name, the function and the arguments of each of PyTorch's updates.

    Those functions have the `prefixes`, and act on their arguments alone. `update` runs without function modes.
    """

    def either(name: str, function: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        def with_modes(*args: Any, **kwargs: Any) -> None:
            with private.with_function_modes():
                function(*args, **kwargs)

        makes_state = any(each is None for each in args[2])  # SGD puts a new buffer in that list.
        if makes_state or torch.is_grad_enabled() or torch.is_autocast_enabled("cpu"):
            function(*args, **kwargs)
        else:
            with private.without_function_modes():
                update(name, with_modes, args, kwargs)

    modules = {kind.__module__ for each in optimizers for kind in type(each).__mro__}
    return private.replacing_updates(modules.intersection(private.OPTIMIZERS_MODULES), prefixes, either)


def plain_contents(tensor: Any) -> Contents | None:
    """Returns what a tensor's storage holds, unless reading or writing that needs the interpreter."""
    notes = vars(tensor.untyped_storage()) if isinstance(tensor, TracedTensor) else {}
    contents: Contents | None = notes.get("contents")
    if contents is None or not _NOTES.issuperset(notes) or contents.shared is not None:
        return None
    return None if contents.refusal or contents.stands_for or tensor.is_complex() or tensor.is_neg() else contents


class _Update(NamedTuple):
    """What an update has done to one parameter's tensors."""

    before: list[Value]
    calls: list[Call]
    after: list[tuple[bool, Contents]]
    """For each tensor, whether it was written, and a copy of its contents."""

    def for_other(self, before: Sequence[Value]) -> list[Contents]:
        """Records the same calls on other values, and returns the contents that they would leave."""
        new = {(old.call, old.index): each for old, each in zip(self.before, before, strict=True)}
        copies: dict[Call, Call] = {}

        def copied(old: Value) -> Value:
            if (key := (old.call, old.index)) not in new and old.call in copies:
                new[key] = Value(copies[old.call], old.index, old.shape, old.dtype, old.bounds)
            return new.get(key, old)

        for call in self.calls:
            serial = call.serial if call.serial == ON_DEMAND else values.next_serial()
            operands = list(map(copied, call.operands))
            copies[call] = Call(call.routine, operands, call.origin, serial, call.is_known, call.trace)
        return [Contents(x.base, copied(x.value), {at: copied(v) for at, v in x.views.items()}) for _, x in self.after]


def update_by_copying(
    effects: Callable[[], object], _: str, function: Callable[..., None], args: Any, kwargs: dict[str, Any]
) -> None:
    """Is an `update` for `updating_by`. `effects` changes if the recording gains a check or reads a counter."""
    number, firsts, trusted = Numbering(), dict[Hashable, _Update | None](), set[Hashable]()
    for at in range(len(args[0])):
        own = [each[at : at + 1] if type(each) is list else each for each in args]
        tensors = [tensor for each in own if type(each) is list for tensor in each]
        contents = [each for each in map(plain_contents, tensors) if each]
        before = _values_in(contents)
        if conditionals.enclosing.get() or len(contents) < len(tensors) or len(set(map(id, before))) < len(before):
            function(*own, **kwargs)
            continue
        kind = (
            *((Geometry.of(x), vars(x.untyped_storage()).get("place")) for x in tensors),
            *((each.base, *each.views) for each in contents),
            *((each.is_known and number(each), each.bounds, each.call.trace is None) for each in before),
        )
        first = firsts.get(kind)
        if first and kind in trusted:
            _leave(tensors, first, first.for_other(before))
            continue
        update = _watched(partial(function, *own, **kwargs), tensors, contents, effects)
        if kind not in firsts:
            firsts[kind] = update
        elif first and update and _are_alike(first, update, number):
            trusted.add(kind)
        else:
            firsts[kind] = None


def _values_in(contents: Iterable[Contents]) -> list[Value]:
    return [value for each in contents for value in (each.value, *each.views.values())]


def _watched(
    run: Callable[[], None], tensors: list[Any], contents: list[Contents], effects: Callable[[], object]
) -> _Update | None:
    """Runs an update, and returns what it has done unless that is more than to write its tensors."""

    def layout() -> object:
        return effects(), [(id(each.untyped_storage()), Geometry.of(each)) for each in tensors]

    before, was, start = _values_in(contents), layout(), values.next_serial()
    run()
    now = [each for each in map(plain_contents, tensors) if each]
    if layout() != was or len(now) < len(tensors):
        return None
    given = {each.call for each in before}
    calls = calls_behind(_values_in(now), lambda call: call.serial < start or call in given)
    pairs = zip(now, contents, strict=True)
    return _Update(before, calls, [(x is not old, Contents(x.base, x.value, dict(x.views))) for x, old in pairs])


def _are_alike(first: _Update, second: _Update, number: Numbering) -> bool:
    def described(update: _Update, contents: list[Contents]) -> object:
        layout = [(is_written, each.base, *each.views) for is_written, each in update.after]
        return layout, list(map(number, _values_in(contents)))

    return described(first, first.for_other(second.before)) == described(second, [x for _, x in second.after])


def _leave(tensors: list[Any], update: _Update, contents: list[Contents]) -> None:
    for tensor, (is_written, _), new in zip(tensors, update.after, contents, strict=True):
        if is_written:
            attach(tensor, new)
            torch.autograd.graph.increment_version(tensor)
        else:
            tensor.untyped_storage().contents.views.update(new.views)

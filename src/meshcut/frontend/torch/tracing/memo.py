"""Makes a rerun quick (tape.py), by remembering what each call has done in the first one.

Equal computations get the very same `Value`, which is hash consing. So a call whose operator, arguments and operands'
values are all known from the first rerun needs only a look-up, and so does a whole update by one of PyTorch's
optimizers. Any other call is interpreted as in a recording. The memo can cost time, but decides nothing.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import conditionals, kernels, values
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import constant_key, is_input
from meshcut.frontend.torch.symbolic.tensors import Contents, TracedTensor
from meshcut.frontend.torch.symbolic.values import Origin, Routine, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.updates import plain_contents, updating_by

_PLAIN = frozenset({type(None), int, str, torch.dtype, torch.device, torch.layout, torch.memory_format})
_SEQUENCES = frozenset({list, tuple, torch.Size})


class _Unusual(Exception):
    """A call has an operand or a result that the memo cannot stand for."""


class _New(NamedTuple):
    """A result on a storage of its own."""

    geometry: Geometry
    base: Geometry
    value: Value


class _Effects(NamedTuple):
    returned: Any
    """What a call returns, with a `_New` for each new tensor and its position for each operand."""
    written: list[tuple[int, Geometry, Value]]
    checks: list[tuple[str, Value]]


class Memo:
    """What the reruns of one recording have in common."""

    def __init__(self) -> None:
        self._results: dict[Hashable, list[Value]] = {}
        self._constants: dict[Hashable, Value] = {}
        self._effects: dict[Hashable, _Effects] = {}
        self._first_start = self._start = 0
        self._checks: list[tuple[str, Value]] = []
        self._draws = 0

    def begin(self) -> None:
        """Starts a rerun. Only the first adds to the memo, so a long run does not grow."""
        self._start, self._checks = values.next_serial(), []
        self._first_start = self._first_start or self._start

    @property
    def _is_learning(self) -> bool:
        return self._start == self._first_start

    def is_left_over(self, contents: Contents) -> bool:
        """Tells whether an earlier rerun has computed this from its own batch and state."""
        return self._first_start <= contents.serial < self._start and not contents.value.is_known

    def note_check(self, text: str, holds: Value) -> None:
        self._checks.append((text, holds))

    def note_draw(self) -> None:
        self._draws += 1

    def apply(self, routine: Routine, operands: Sequence[Value], origin: Origin) -> list[Value]:
        """Does what `values.apply` does, but gives equal calls the same results."""
        operands = [each if each.call.routine or is_input(each.call) else self._constant(each) for each in operands]
        if (results := self._results.get(key := (routine, *operands))) is None:
            results = values.apply(routine, operands, origin)
            if self._is_learning:
                self._results[key] = results
        return results

    def _constant(self, value: Value) -> Value:
        key = constant_key(value.call.arrays[0])
        return self._constants.setdefault(key, value) if self._is_learning else self._constants.get(key, value)

    def call(
        self,
        name: Hashable,
        arguments: Iterable[Any],
        run: Callable[[], Any],
        check: Callable[[str, Value], object],
        least_serial: int = 0,
    ) -> Any:
        """Returns what `run` would, and has its effects. That may depend only on its `name` and `arguments`.

        `check` gets each remembered condition. A call needs `run` if it has an operand from before `least_serial`.
        """
        key, operands = [name], list[torch.Tensor]()
        try:
            self._describe(arguments, key, operands, least_serial)
        except _Unusual:
            return run()
        effects = None if conditionals.enclosing.get() else self._effects.get(tuple(key))
        if effects is None:
            return self._learn(tuple(key), operands, run) if self._is_learning else run()
        for position, base, value in effects.written:
            operands[position].untyped_storage().contents = Contents(base, value)  # type: ignore[attr-defined]
        for text, holds in effects.checks:
            check(text, holds)
        return _made(effects.returned, operands)

    def _describe(self, arguments: Iterable[Any], key: list[Any], operands: list[torch.Tensor], least: int) -> None:
        for each in arguments:
            kind = type(each)
            if kind in _PLAIN:
                key.append(each)
            elif kind in _SEQUENCES:
                key.append((len(each),))
                self._describe(each, key, operands, least)
            elif kind is float or kind is bool:
                key.append((repr(each),))  # Otherwise 1, 1.0 and True would be equal, and so would 0.0 and -0.0.
            elif issubclass(kind, TracedTensor):
                if (contents := plain_contents(each)) is None:
                    raise _Unusual
                if contents.serial < self._start and self.is_left_over(contents):
                    raise _Unusual
                if contents.serial < least and contents.value.call.routine:
                    raise _Unusual
                key += (
                    contents.value,
                    contents.base.strides,
                    each.shape,
                    each.stride(),
                    each.storage_offset(),
                    each.dtype,
                )
                operands.append(each)
            elif issubclass(kind, Number):
                key.append(Number)
                self._describe([each.tensor], key, operands, least)
            else:
                raise _Unusual

    def _learn(self, key: Hashable, operands: list[torch.Tensor], run: Callable[[], Any]) -> Any:
        storages, geometries = [each.untyped_storage() for each in operands], list(map(Geometry.of, operands))
        before, checks, draws = [vars(each)["contents"] for each in storages], len(self._checks), self._draws
        result = run()
        is_in_place = all(each.untyped_storage() is storage for each, storage in zip(operands, storages, strict=True))
        is_apart = len(set(map(id, storages))) == len(storages)
        after = [vars(each)["contents"] for each in storages]
        written = [(at, new.base, new.value) for at, new in enumerate(after) if new is not before[at]]
        is_usual = is_in_place and geometries == list(map(Geometry.of, operands)) and draws == self._draws
        if is_usual and (is_apart or not written) and not conditionals.enclosing.get():
            with contextlib.suppress(_Unusual):
                returned = _described(result, operands, set(map(id, storages)))
                self._effects[key] = _Effects(returned, written, self._checks[checks:])
        return result

    def for_optimizers(
        self, optimizers: Iterable[Any], check: Callable[[str, Value], object]
    ) -> contextlib.AbstractContextManager[None]:
        """Returns a context in which an update by one of PyTorch's own optimizers counts as one call."""

        def update(name: str, function: Callable[..., None], args: Any, kwargs: dict[str, Any]) -> None:
            self.call((name, kernels.settings()), (args, *kwargs.items()), partial(function, *args, **kwargs), check)

        return updating_by(optimizers, ("_single_tensor_", "_fused_"), update)


def _described(result: Any, operands: list[torch.Tensor], taken: set[int]) -> Any:
    """Returns a call's `_Effects.returned`. No new tensor may be on one of the storages that are `taken`."""
    if result is None or type(result) in (list, tuple):
        return result and type(result)(_described(each, operands, taken) for each in result)
    if type(result) is not TracedTensor:
        raise _Unusual
    for position, each in enumerate(operands):
        if each is result:
            return position
    storage, geometry = result.untyped_storage(), Geometry.of(result)
    if id(storage) in taken or vars(storage).keys() != {"contents"} or not geometry.fills(storage.nbytes()):
        raise _Unusual
    taken.add(id(storage))
    return _New(geometry, vars(storage)["contents"].base, vars(storage)["contents"].value)


def _made(returned: Any, operands: list[torch.Tensor]) -> Any:
    if type(returned) is _New:
        geometry, base, value = returned
        tensor = private.without_data(TracedTensor, geometry.shape, geometry.strides, geometry.dtype)
        tensor.untyped_storage().contents = Contents(base, value)
        return tensor
    if type(returned) is int:
        return operands[returned]
    return returned and type(returned)(_made(each, operands) for each in returned)

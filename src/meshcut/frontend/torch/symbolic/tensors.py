"""Defines the tensors that traced code sees. They are on the CPU but hold no data, and each storage has a `Value`."""

import weakref
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache
from typing import Any
from unittest import mock

import torch
from torch.overrides import handle_torch_function, has_torch_function_unary

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import identity
from meshcut.frontend.torch.symbolic.refusals import Crossing, Untraceable, lines_of_the_job
from meshcut.frontend.torch.symbolic.values import Value, next_serial
from meshcut.frontend.torch.symbolic.views import Geometry

_INHERITED = ("unsure", "may_be_number")
_MARKS = ("refusal", "twins", "unsure")


class TracedTensor(torch.Tensor):
    """A tensor with a shape, strides, a dtype and a storage, but no elements. Only a `Replay` can operate on it."""

    __torch_function__ = private.no_torch_function

    def __new__(cls, data: torch.Tensor, requires_grad: bool = True, **_: Any) -> Any:
        """Makes a parameter. One that is traced has this class, and Accelerate calls `type(parameter)(data, ...)`."""
        return torch.nn.Parameter(data, requires_grad)

    @classmethod
    def __torch_dispatch__(cls, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        if has_wrapper(types):
            return NotImplemented
        lines = "".join(f"{line}\n" for line in lines_of_the_job())
        raise Crossing(
            f"{op} was given a tensor that was made while Meshcut traced the job, and so has no data.\n{lines}"
            "Only the step and the evaluations can use the model's tensors, and `batch` and the scheduler cannot. A "
            "lazy module, such as LazyLinear, needs its sizes spelled out."
        )

    @property
    def data(self) -> torch.Tensor:
        return super().data

    @data.setter
    def data(self, value: torch.Tensor) -> None:
        """This is no operator, so outside a recording nothing else would notice it."""
        if not private.count_dispatch_modes():
            self.__torch_dispatch__("Tensor.data", ())
        torch.Tensor.data.__set__(self, value)  # type: ignore[attr-defined]

    def __repr__(self, **_: Any) -> str:  # type: ignore[override]
        return as_text(self, None)

    def __format__(self, format_spec: str) -> str:
        return as_text(self, format_spec)


@cache
def has_wrapper(types: tuple[type, ...]) -> bool:
    """Tells whether an operand only wraps other tensors, as torchao's do. It is left to call operators on those."""
    return any(hasattr(kind, "__tensor_flatten__") and kind.__module__.partition(".")[0] != "torch" for kind in types)


def with_subclasses_of_parameter() -> AbstractContextManager[Any]:
    """Returns a context in which a traced parameter keeps its class. PyTorch drops that for any subclass of tensor."""
    create = torch.nn.Parameter.__new__

    def new(kind: Any, *args: Any, **kwargs: Any) -> Any:
        parameter = create(kind, *args, **kwargs)
        if kind is not torch.nn.Parameter and isinstance(parameter, TracedTensor):
            parameter.__class__ = _traced(kind)
        return parameter

    return mock.patch.object(torch.nn.Parameter, "__new__", staticmethod(new))


@cache
def _traced(kind: Any) -> Any:
    own = {"__module__": kind.__module__, "__torch_dispatch__": vars(TracedTensor)["__torch_dispatch__"]}
    return kind if issubclass(kind, TracedTensor) else type(kind)(kind.__name__, (kind, TracedTensor), own)


def as_text(tensor: torch.Tensor, format_spec: str | None) -> str:
    """Returns a placeholder for a tensor's text. While a step is traced, functions.py decides whether that will do."""
    if has_torch_function_unary(tensor):
        return str(handle_torch_function(as_text, (tensor,), tensor, format_spec))
    return f"<traced {str(tensor.dtype).removeprefix('torch.')}{list(tensor.shape)}>"


@dataclass(slots=True, eq=False)
class Contents:
    """What a storage holds. A write to any view replaces `value`, which is how in-place operators become pure."""

    base: Geometry
    """The tensor that `value` has the elements of. It fills the storage."""
    value: Value
    views: dict[Geometry, Value] = field(default_factory=dict)
    """The views that have been read since the last write."""
    refusal: str | None = None
    """Why the storage may not be read until it is overwritten."""
    shared: torch.Tensor | None = None
    """The real tensor that this was made from, if a NumPy array shares its memory and so may change it."""
    stands_for: "tuple[torch.Tensor, Contents] | None" = None
    """The tensor that this is a view of in eager PyTorch, though a copy here, and what that held at the time."""
    serial: int = field(default_factory=next_serial)
    """When the storage got this value. In a rerun, the value itself may be older (memo.py)."""


def contents_of(tensor: torch.Tensor) -> Contents | None:
    """Returns what a traced tensor's storage holds. It is kept on the storage, and so is freed with it."""
    return getattr(tensor.untyped_storage(), "contents", None)


def is_unknown_scalar(x: Any) -> bool:
    """Tells whether something is a tensor with no dimensions, whose value Python cannot be given."""
    contents = contents_of(x) if isinstance(x, TracedTensor) and not x.ndim else None
    return contents is not None and not contents.value.is_known


before_writes: ContextVar[tuple[Callable[..., None], ...]] = ContextVar("before_writes", default=())
"""These get the arguments of each call of `attach`. Every write in a branch goes through that."""


def attach(tensor: torch.Tensor, contents: Contents | None) -> None:
    for note in before_writes.get():
        note(tensor, contents)
    setattr(tensor.untyped_storage(), "contents", contents)  # noqa: B010


def forbid(storage: torch.UntypedStorage, refusal: Untraceable) -> None:
    """Has every later operator on a storage refused."""
    vars(storage)["refusal"] = refusal


def entangle(one: torch.Tensor, other: torch.Tensor, refusal: Untraceable) -> None:
    """Notes that two tensors may be one in eager PyTorch. Once either is written, the other may not be used."""
    if isinstance(other, TracedTensor):
        for theirs in {other.untyped_storage(), *twins_of(other)} - {ours := one.untyped_storage()}:
            for storage, twin in ((ours, theirs), (theirs, ours)):
                vars(storage).setdefault("twins", weakref.WeakKeyDictionary())[twin] = refusal


def note_chosen(result: torch.Tensor, options: Sequence[Any], refusal: Untraceable) -> None:
    """Notes that a tensor is one of some `options` in eager PyTorch, and so may even be a number."""
    identity.stand_ins[id(result)] = result
    for each in options:
        if isinstance(each, TracedTensor):
            entangle(result, each, refusal)
            vars(result.untyped_storage()).update({x: True for x in vars(each.untyped_storage()) if x in _INHERITED})
        elif not isinstance(each, torch.Tensor):
            vars(result.untyped_storage())["may_be_number"] = True


def twins_of(tensor: torch.Tensor) -> dict[torch.UntypedStorage, Untraceable]:
    """Returns the storages that are entangled with a tensor's."""
    return dict(vars(tensor.untyped_storage()).get("twins", ()))


def note_written(tensor: torch.Tensor) -> None:
    """Forbids the tensors that are entangled with one."""
    for storage, refusal in vars(tensor.untyped_storage()).pop("twins", {}).items():
        forbid(storage, refusal)


def marks_of(storage: torch.UntypedStorage) -> dict[str, Any]:
    """Returns what `forbid`, `entangle` and extremes.py have noted of a storage."""
    return {name: x.copy() if name == "twins" else x for name, x in vars(storage).items() if name in _MARKS}


def put_marks(storage: torch.UntypedStorage, marks: dict[str, Any]) -> None:
    """Makes those what they were."""
    for name in _MARKS:
        vars(storage).pop(name, None)
    vars(storage).update({name: x.copy() if name == "twins" else x for name, x in marks.items()})


def empty(geometry: Geometry) -> TracedTensor:
    """Returns a tensor with a new storage that holds nothing yet."""
    tensor: TracedTensor = private.without_data(TracedTensor, geometry.shape, geometry.strides, geometry.dtype)
    return tensor

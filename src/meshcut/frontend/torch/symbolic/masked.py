"""Defines what `x[mask]` gives if only the step will know the mask, so that its sum or its mean can still be taken.

    (guess[keep] == labels[keep]).float().mean()

All elements are kept, with the mask beside them. Every operand passes through a selection, so that no infinity among
the elements that are left out reaches a result or a gradient. Any other use is refused as the subscript would be.
"""

import inspect
import operator
import sys
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

import torch
from torch.nn import functional

from meshcut.frontend.torch.symbolic.callers import calling_line
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.project.own_code import is_model_file

_OPERATORS = "add sub mul truediv pow and or xor".split()  # noqa: SIM905
_COMPARISONS = "eq ne lt le gt ge neg abs invert".split()  # noqa: SIM905
_POINTWISE = {*_OPERATORS, *_COMPARISONS, *(f"r{name}" for name in _OPERATORS), "div", "square", "sqrt", "exp", "log"}
_POINTWISE |= {
    "sigmoid",
    "tanh",
    "clamp",
    "isnan",
    "isfinite",
    "float",
    "double",
    "long",
    "int",
    "bool",
    "to",
    "detach",
}
_POINTWISE |= {"cpu", "clone", "contiguous"}
_ALONG_ROWS = {"argmax", "argmin", "softmax", "log_softmax", "logsumexp", "sum", "mean", "amax", "amin"}
_NEUTRAL = {"sum": 0, "mean": 0, "any": False, "all": True}
_LOSSES = (functional.mse_loss, functional.l1_loss, functional.smooth_l1_loss, functional.huber_loss)
_LOSSES += (functional.binary_cross_entropy_with_logits,)  # type: ignore[assignment]

AreEqual = Callable[[torch.Tensor, torch.Tensor], bool]


class Masked:
    """The `rows` that a flat `mask` keeps. `refuse` returns the error for the subscript."""

    def __init__(
        self, rows: torch.Tensor, mask: torch.Tensor, are_equal: AreEqual, refuse: Callable[[], Exception]
    ) -> None:
        self._mask, self._are_equal, self._refuse = mask, are_equal, refuse
        self._rows = self._kept(rows, 1)
        self.dtype, self.device, self.ndim = rows.dtype, rows.device, rows.ndim

    def _kept(self, x: torch.Tensor, neutral: Any) -> torch.Tensor:
        return torch.where(self._mask.view(-1, *[1] * (x.ndim - 1)), x, x.new_full((), neutral))

    def _like(self, rows: torch.Tensor) -> "Masked":
        return Masked(rows, self._mask, self._are_equal, self._refuse)

    def refuse(self, *_: Any) -> NoReturn:
        raise self._refuse()

    __bool__ = __len__ = __iter__ = __getitem__ = __setitem__ = __array__ = __float__ = __int__ = refuse
    __iadd__ = __isub__ = __imul__ = __itruediv__ = __ipow__ = __iand__ = __ior__ = __ixor__ = refuse

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """It cannot pass for a tensor, since PyTorch's C++ asks too. So Python that asks is refused."""
        asker = sys._getframe(2 if sys._getframe(1).f_code.co_name == "ask_for_class" else 1)  # See mixed.py.
        if asker.f_code.co_name == "is_tensor" or (
            is_model_file(asker.f_code.co_filename) and "isinstance" in calling_line()
        ):
            self.refuse()
        return Masked

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """Lets it past PyTorch's parser of arguments, and so on to functions.py."""
        return NotImplemented

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name not in _POINTWISE | _ALONG_ROWS | _NEUTRAL.keys():
            self.refuse()
        return lambda *args, **kwargs: self.call(getattr(torch.Tensor, name), name, (self, *args), kwargs)

    def call(self, function: Callable[..., Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
        """Calls a function among whose arguments this is."""
        name, dim = name.strip("_") if name.startswith("__") else name, kwargs.get("dim", (*args, None)[1])
        if function in (functional.cross_entropy, functional.nll_loss, *_LOSSES):
            return self._loss(function, inspect.signature(function).bind(*args, **kwargs).arguments)
        if name in _NEUTRAL and len(args) == 1 and not kwargs:
            rows = self._kept(self._rows, _NEUTRAL[name])
            if name != "mean":
                return function(rows)
            total = rows.sum(dtype=torch.promote_types(rows.dtype, torch.float32))
            return (total / (self._mask.sum() * rows[0].numel())).to(rows[:1].mean().dtype)
        is_along_rows = name in _ALONG_ROWS and type(dim) is int and dim % self.ndim > 0
        if not (name in _POINTWISE or is_along_rows) or "out" in kwargs:
            self.refuse()
        return self._like(function(*map(self._operand, args), **{key: self._operand(x) for key, x in kwargs.items()}))

    def _operand(self, x: Any) -> Any:
        if isinstance(x, Masked):
            if x.ndim != self.ndim or not self._are_equal(x._mask, self._mask):
                self.refuse()
            return x._rows
        if isinstance(x, torch.Tensor) and x.ndim >= self.ndim and (x.ndim > self.ndim or len(x) != 1):
            self.refuse()
        if not (isinstance(x, torch.Tensor) and x.requires_grad):
            return x
        x = x if x.ndim else x.to(torch.result_type(self._rows, x))
        return self._kept(x.expand(torch.broadcast_shapes(x.shape, self._rows.shape)), 1)

    def _loss(self, function: Callable[..., Any], given: dict[str, Any]) -> Any:
        scores, targets, reduction = given.pop("input"), given.pop("target"), given.pop("reduction", "mean")
        is_plain = all(given.get(name) is None for name in ("size_average", "reduce", "pos_weight"))
        if not (is_plain and isinstance(scores, Masked) and isinstance(targets, Masked)):
            self.refuse()
        if not self._are_equal(scores._mask, targets._mask) or (
            function in _LOSSES and given.get("weight") is not None
        ):
            self.refuse()
        if function in _LOSSES or targets.dtype.is_floating_point:
            if scores.ndim != targets.ndim:  # Each row would be compared with all the others.
                self.refuse()
            each = self._like(function(scores._rows, targets._rows, reduction="none", **given))
            return each if reduction == "none" else getattr(each, reduction)()
        labels = self._kept(targets._rows, given.get("ignore_index", -100))
        result = function(scores._rows, labels, reduction=reduction, **given)
        return self._like(result) if reduction == "none" else result


def _method(function: Callable[..., Any], name: str, is_reflected: bool, own: Masked, *other: Any) -> Any:
    if not all(isinstance(each, Masked | torch.Tensor | Number | int | float) for each in other):
        own.refuse()
    return own.call(function, name, (*other, own) if is_reflected else (own, *other), {})


for _name in (*_OPERATORS, *_COMPARISONS):
    for _prefix in ("", "r") if _name in _OPERATORS else ("",):
        _call = partial(_method, getattr(operator, f"__{_name}__"), _name, bool(_prefix))
        setattr(Masked, f"__{_prefix}{_name}__", lambda *operands, call=_call: call(*operands))

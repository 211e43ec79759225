"""Defines what `.item()` returns for a tensor whose value is not known, so that it can flow on into the step."""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import callers, identity

_DTYPES = {bool: torch.bool, int: torch.int64, float: torch.float64, complex: torch.complex128}
_UFUNCS = {name: name for name in "add sqrt exp log log1p log2 log10 sin cos tanh floor ceil minimum maximum".split()}  # noqa: SIM905
_UFUNCS |= {"subtract": "sub", "multiply": "mul", "divide": "truediv", "floor_divide": "floordiv", "remainder": "mod"}
_UFUNCS |= {"power": "pow", "absolute": "abs", "negative": "neg", "equal": "eq", "not_equal": "ne", "less": "lt"}
_UFUNCS |= {"less_equal": "le", "greater": "gt", "greater_equal": "ge"}
_UFUNCS |= {"bitwise_and": "and_", "bitwise_or": "or_", "bitwise_xor": "xor"}
NOT_CAUGHT = "Python raises {}, which a compiled step cannot catch"


class Number:
    """Acts as a Python number whose value is computed by the step. Its arithmetic is Python's, in 64 bits.

    It can be an operand of PyTorch's functions, and a metric. Asking for its value raises BadInput.
    """

    seems_negative = False
    """Whether it was made by a negation, as the exponent of `2 ** -count` is."""
    is_numpys = False
    """Whether it would be one of NumPy's scalars, which only warn of a division by zero."""

    def __init__(self, tensor: torch.Tensor, is_own: bool = False) -> None:
        """Takes a copy of the tensor, unless it `is_own`: a scalar of 64 bits that nothing else refers to."""
        dtype = tensor.dtype
        self.kind: type = (
            complex if dtype.is_complex else float if dtype.is_floating_point else bool if dtype == torch.bool else int
        )
        self.tensor = tensor if is_own else tensor.detach().reshape(()).to(_DTYPES[self.kind], copy=True)
        self.stands_for, identity.stand_ins[id(self)] = self.kind, self

    def like(self, *sources: Any) -> "Number":
        """Returns this new number, as NumPy's if any that it comes from is."""
        self.is_numpys = any(isinstance(x, np.generic) or (isinstance(x, Number) and x.is_numpys) for x in sources)
        return self

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """Lets a number past PyTorch's parser of arguments, and so on to functions.py."""
        return NotImplemented

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **options: Any) -> Any:
        """Lets NumPy's functions of single numbers stand in for `math`'s, as in `np.cos(np.pi * count / 100)`."""
        operands = tuple(x.item() if isinstance(x, np.generic | np.ndarray) and not x.shape else x for x in operands)
        name = _UFUNCS.get(ufunc.__name__)
        if not name or method != "__call__" or options or not all(isinstance(x, (Number, *_DTYPES)) for x in operands):
            return NotImplemented
        if hasattr(operator, name):
            return getattr(operator, name)(*(_of_numpy(x.tensor) if isinstance(x, Number) else x for x in operands))
        tensors = [x.tensor if isinstance(x, Number) else torch.full((), x, dtype=_DTYPES[type(x)]) for x in operands]
        return _of_numpy(getattr(torch, name)(*(tensors if len(tensors) > 1 else [tensors[0].double()])), False)

    def clip(self, low: Any = None, high: Any = None, out: None = None) -> Any:
        """`np.clip` calls this."""
        own: Any = self if low is None else self.__array_ufunc__(np.maximum, "__call__", self, low)
        return own if high is None else np.minimum(own, high)

    def __bool__(self) -> bool:
        return bool(self.tensor)

    def __int__(self) -> int:
        return int(self.tensor)

    def __float__(self) -> float:
        return float(self.tensor)

    def __index__(self) -> int:
        return int(self.tensor)

    def __repr__(self) -> str:
        return format(self)

    def __format__(self, format_spec: str) -> str:
        return format(self.tensor, format_spec)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Makes `isinstance(loss.item(), float)` true in a model's code."""
        return self.kind if callers.is_model_code() else type(self)

    def __hash__(self) -> int:
        return hash(float(self))

    def __deepcopy__(self, memo: Any) -> "Number":
        return self

    def __round__(self, digits: int | None = None) -> "Number":
        if self.kind is not float:
            return self if not digits or digits > 0 else Number(self.tensor.double().round(decimals=digits).long())
        return Number(self.tensor.round().long() if digits is None else self.tensor.round(decimals=digits))

    def __divmod__(self: Any, other: Any) -> Any:
        return self // other, self % other

    def __rdivmod__(self: Any, other: Any) -> Any:
        return other // self, other % self

    def __floor__(self) -> "Number":
        return Number(self.tensor.floor().long())

    def __ceil__(self) -> "Number":
        return Number(self.tensor.ceil().long())

    def __trunc__(self) -> "Number":
        return Number(self.tensor.long())


def _of_numpy(tensor: torch.Tensor, is_own: bool = True) -> Number:
    return Number(tensor, is_own).like(np.False_)


def _kind_of_power(exponent: Any) -> type:
    """A power of integers is a float if the exponent is negative. So this guesses the sign, and the step checks it."""
    if not isinstance(exponent, Number):
        return float if exponent < 0 else int
    holds = exponent.tensor <= 0 if exponent.seems_negative else exponent.tensor >= 0
    private.assert_in_step(holds, "a power of Python integers has an exponent of the other sign, so use a float base")
    return float if exponent.seems_negative else int


def _arithmetic(name: str, is_reflected: bool = False) -> Callable[..., Any]:
    function = getattr(operator, f"__{name}__")

    def method(*operands: Any) -> Any:
        given, operands = operands, tuple(each.item() if isinstance(each, np.generic) else each for each in operands)
        if not all(isinstance(each, (Number, *_DTYPES)) for each in operands):
            return NotImplemented
        kinds = [each.kind if isinstance(each, Number) else type(each) for each in operands]
        least: type = float if name == "truediv" else bool if name in ("and", "or", "xor") else int
        if name == "pow" and float not in kinds and complex not in kinds:
            least = _kind_of_power(operands[not is_reflected])
        dtype = _DTYPES[max([least, *kinds], key=list(_DTYPES).index)]
        tensors = [x.tensor.to(dtype) if isinstance(x, Number) else torch.full((), x, dtype=dtype) for x in operands]
        tensors = tensors[::-1] if is_reflected else tensors
        if dtype == torch.int64 and name in ("mul", "pow"):  # Python's integers do not wrap.
            is_small = function(*(each.double() for each in tensors)).abs() < 2.0**63
            private.assert_in_step(is_small, "a Python integer needs more than 64 bits")
        is_division = name in ("truediv", "floordiv", "mod") and isinstance(operands[not is_reflected], Number)
        result = Number(function(*tensors), is_own=True).like(*given)
        if is_division and not result.is_numpys and callers.is_called_by_model():
            private.assert_in_step(tensors[1] != 0, NOT_CAUGHT.format("ZeroDivisionError"))
        result.seems_negative = name == "neg" or (name == "mul" and any(type(x) is int and x < 0 for x in operands))
        return result

    return method


for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor"):
    setattr(Number, f"__{_name}__", _arithmetic(_name))
    setattr(Number, f"__r{_name}__", _arithmetic(_name, is_reflected=True))
for _name in ("neg", "pos", "abs", "eq", "ne", "lt", "le", "gt", "ge"):
    setattr(Number, f"__{_name}__", _arithmetic(_name))

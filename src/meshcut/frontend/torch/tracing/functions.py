"""Steps in above autograd, for the few functions that cannot be handled as ATen calls.

These are the functions that hand a tensor's elements to Python, those that are given a `Number`, the `_foreach`
functions, and attention and recurrent layers, which PyTorch would break up before the interpreter saw them.
"""

import contextlib
import inspect
import operator
from collections.abc import Callable
from typing import Any, Protocol, Self
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.operators.attention import scaled_dot_product_attention
from meshcut.frontend.torch.operators.recurrent import RECURRENT, recurrent
from meshcut.frontend.torch.state.shared_memory import SharedMemory
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.callers import outcome_without_error
from meshcut.frontend.torch.symbolic.dtypes import Array, tensor_of
from meshcut.frontend.torch.symbolic.masked import Masked
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.subscripts import subscript
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, is_unknown_scalar
from meshcut.frontend.torch.tracing import devices, fused


class Knowledge(Protocol):
    foresee: Callable[[torch.Tensor], Any]
    memory: SharedMemory

    def is_known(self, tensor: torch.Tensor) -> bool: ...

    def concrete(self, tensor: torch.Tensor) -> Array: ...

    def from_layout(self, tensor: torch.Tensor) -> Array | None: ...

    def later(self, refusal: refusals.Untraceable) -> Callable[[], BadInput]: ...

    def has_count(self, mask: torch.Tensor) -> bool: ...

    def are_equal(self, one: torch.Tensor, other: torch.Tensor) -> bool: ...

    def require_unread_text(self) -> None: ...

    def assume(self, condition: torch.Tensor, outcome: bool, message: str) -> None: ...


_FROM_DATA = ("tensor", "as_tensor", "asarray", "scalar_tensor", "new_tensor")
_CONVERSIONS: dict[str, Callable[[Any], Any]] = {"__int__": int, "__index__": operator.index, "__float__": float}
_FILLED = ("full", "full_like", "new_full")
_SCALED = {"add": "alpha", "sub": "alpha", "subtract": "alpha", "addcmul": "value", "addcdiv": "value"}
"""The functions whose second operand is multiplied by a number, and the name of that argument."""
_CLAMPS = ("clamp", "clip")
_TAKE_SCALARS = {*_FILLED, *_SCALED, *_CLAMPS}
_ARITHMETIC = {"add", "sub", "rsub", "mul", "div", "true_divide", "radd", "rmul", "truediv", "rtruediv", "rdiv"}
_REAL_ADDRESS = torch.UntypedStorage.data_ptr
_MOST_SHOWN = 1000
_FOREACH = {"maximum": "clamp_min", "minimum": "clamp_max"}


class Functions(devices.OnCpu):
    """Replaces those functions, and passes all others on."""

    def __init__(self, knowledge: Knowledge) -> None:
        super().__init__()
        self._knowledge = knowledge
        self._patches: list[contextlib.ExitStack] = []

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            if not self._patches:  # It is entered again around a backward pass.
                stack.enter_context(fused.rounding_once())
                stack.enter_context(mock.patch.object(torch.UntypedStorage, "data_ptr", _address))
            self._patches.append(stack.pop_all())
        super().__enter__()
        return self

    def __exit__(self, *error: Any) -> None:
        super().__exit__(*error)
        self._patches.pop().close()

    def call(self, function: Callable[..., Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
        if name == "__get__":
            return function(*args)
        if Masked in map(type, (*args, *kwargs.values())):
            with self:
                return next(x for x in (*args, *kwargs.values()) if type(x) is Masked).call(
                    function, name, args, kwargs
                )
        if name in ("item", "tolist", "numpy", "__array__") and isinstance(args[0], TracedTensor):
            return self._to_python(name, *args, **kwargs)
        if name == "__bool__" and args[0].numel() == 1 and not self._knowledge.is_known(args[0]):
            if (outcome := outcome_without_error()) is not None:
                self._knowledge.assume(args[0], outcome, "this assertion fails, or this test raises an error")
                return outcome
            if (foreseen := self._knowledge.foresee(args[0] != 0)) is not None:
                return foreseen
        elif name in _CONVERSIONS and args[0].numel() == 1 and not self._knowledge.is_known(args[0]):
            if (foreseen := self._knowledge.foresee(args[0])) is not None:
                return _CONVERSIONS[name](foreseen)
        elif name == "__deepcopy__" and type(args[0]) is torch.Tensor and not args[0].is_meta:
            return args[1].setdefault(id(args[0]), args[0].detach().clone().requires_grad_(args[0].requires_grad))
        elif name == "__getitem__" and self._has_no_shape(*args):
            x, mask = args
            with self:
                rows, refuse = (
                    x.flatten(0, mask.ndim - 1),
                    self._knowledge.later(refusals.shape_depends_on_data("x[mask]")),
                )
                return Masked(rows, mask.flatten().clone(), self._knowledge.are_equal, refuse)
        elif name in ("__getitem__", "__setitem__") and isinstance(args[0], torch.Tensor):
            return subscript(function, *args)
        elif name == "one_hot" and (count := args[1] if args[1:] else kwargs.get("num_classes", -1)) > 0:
            private.assert_in_step(((args[0] >= 0) & (args[0] < count)).all(), "a class is out of range")
        elif name == "as_text":
            return self._as_text(function, *args)
        elif name == "batch_norm" and isinstance(kwargs.get("momentum"), Number):
            return _batch_norm(function, *args, **kwargs)
        elif name == "data_ptr" and isinstance(args[0], TracedTensor):  # Code compares these to find shared tensors.
            return _address(args[0].untyped_storage()) + args[0].storage_offset() * args[0].itemsize
        elif name == "bincount" and not self._knowledge.is_known(args[0]):
            return _count_bins(*args, **kwargs)
        elif function is torch.nn.functional.ctc_loss:  # Its mean would write lists of lengths into a traced tensor.
            kwargs = dict(zip(inspect.signature(function).parameters, args, strict=False)) | kwargs
            args, kwargs = (), {key: torch.as_tensor(x) if key.endswith("_lengths") else x for key, x in kwargs.items()}
        elif name.startswith("scaled_dot_product_attention"):
            return scaled_dot_product_attention(*args, **kwargs)
        elif name in RECURRENT and not kwargs:
            return recurrent(function, name, *args)
        if name.startswith("_foreach_"):
            with self:
                return _foreach(name.removeprefix("_foreach_").partition(".")[0], args, kwargs)
        if name in _FROM_DATA and (stacked := _from_data(name, args, kwargs)) is not None:
            return stacked
        if name.removesuffix("_") in _TAKE_SCALARS:
            args, kwargs = _scalars_as_numbers(name.removesuffix("_"), args, kwargs)
        if _has_number(args) or _has_number(kwargs.values()):
            with contextlib.suppress(TypeError):
                return _with_numbers(function, name, list(args), dict(kwargs))
            # No tensor can stand there, as for a size. Asking for the value gives the right refusal.
            args, kwargs = private.map_leaves(lambda x: x.kind(x) if isinstance(x, Number) else x, (args, kwargs))
        try:
            return function(*args, **kwargs)
        except RuntimeError as error:
            if not private.lacks_data(error):
                raise
        args, kwargs = private.map_leaves(self._as_real_sizes, (args, kwargs))
        return function(*args, **kwargs)

    def _has_no_shape(self, x: Any, mask: Any) -> bool:
        """Tells whether `x[mask]` has a number of rows that only the step will know."""
        is_mask = isinstance(mask, TracedTensor) and mask.dtype == torch.bool and mask.ndim and mask.numel()
        return bool(is_mask) and x.shape[: mask.ndim] == mask.shape and not self._knowledge.has_count(mask)

    def _as_text(self, placeholder: Callable[..., str], tensor: torch.Tensor, format_spec: str | None) -> str:
        if not self._knowledge.is_known(tensor):
            self._knowledge.require_unread_text()
        elif tensor.numel() <= _MOST_SHOWN:
            array = self._knowledge.concrete(tensor)
            with private.without_modes():
                return repr(tensor_of(array)) if format_spec is None else format(tensor_of(array), format_spec)
        return placeholder(tensor, format_spec)

    def _as_real_sizes(self, leaf: Any) -> Any:
        """Makes a tensor of integers real, for the C++ functions that read sizes from one, as `tensor_split` does."""
        if not isinstance(leaf, TracedTensor) or leaf.dtype != torch.int64:
            return leaf
        array = self._knowledge.concrete(leaf)
        with private.without_modes():
            return tensor_of(array)

    def _to_python(self, name: str, tensor: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        if name in ("item", "tolist") and not self._knowledge.is_known(tensor):
            if name == "item" or not tensor.ndim:
                return Number(tensor)
            if (common := self._knowledge.from_layout(tensor)) is not None:
                return common.tolist()
            return [self._to_python(name, row) for row in tensor.detach()]
        array = self._knowledge.concrete(tensor).copy()
        if name in ("item", "tolist"):
            return getattr(array, name)()
        if array.dtype.isbuiltin == 1:
            with private.without_modes():
                self._knowledge.memory.lend(tensor, torch.from_numpy(array))
        array.flags.writeable = False  # In eager PyTorch, a write to it would change the tensor.
        return array.astype(*args) if args and args[0] else array


def _address(storage: torch.UntypedStorage) -> int:
    """Makes up an address for a storage that has no bytes."""
    try:
        return int(_REAL_ADDRESS(storage))
    except RuntimeError:
        return id(storage) << 48


def _batch_norm(function: Any, x: torch.Tensor, *running: Any, momentum: Number, **kwargs: Any) -> Any:
    """Has PyTorch find the batch's own statistics, and then moves the running ones towards them."""
    if not kwargs.get("training") or running[0] is None:
        return function(x, *running, momentum=0.0, **kwargs)
    own = [torch.zeros_like(each) for each in running]
    result = function(x, *own, momentum=1.0, **kwargs)
    for average, newest in zip(running, own, strict=True):
        average.data.lerp_(newest, momentum.tensor.to(average.dtype))
    return result


def _count_bins(x: torch.Tensor, weights: torch.Tensor | None = None, minlength: int = 0) -> torch.Tensor:
    """Takes `minlength` for the number of bins, and fails the step if an element needs more."""
    if not minlength:
        return torch.bincount(x, weights)
    private.assert_in_step((x < minlength).all(), "bincount needs more bins than its minlength")
    dtype = torch.int64 if weights is None else torch.float32 if weights.dtype == torch.float32 else torch.float64
    weights = torch.ones_like(x, dtype=dtype) if weights is None else weights.detach().to(dtype)
    return weights.new_zeros(minlength).index_add_(0, x.long(), weights)


def _has_number(arguments: Any) -> bool:
    return any(isinstance(each, Number) or (type(each) in (list, tuple) and _has_number(each)) for each in arguments)


def _scalars_as_numbers(name: str, args: Any, kwargs: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """Makes a `Number` of each tensor that PyTorch would call `.item()` on, because it expects a number there."""

    def number(x: Any) -> Any:
        return Number(x) if is_unknown_scalar(x) and not x.requires_grad else x

    if name in _SCALED:
        return args, {key: number(x) if key == _SCALED[name] else x for key, x in kwargs.items()}
    if name in _CLAMPS and not any(isinstance(x, int | float) for x in (*args, *kwargs.values())):
        return args, kwargs
    named = {key: number(x) if key in ("fill_value", "min", "max") else x for key, x in kwargs.items()}
    return (*args[:1], *map(number, args[1:])), named


def _with_numbers(function: Callable[..., Any], name: str, args: list[Any], kwargs: dict[str, Any]) -> Any:
    """Calls a function with a tensor in place of each `Number`, of a dtype that promotes as the number would."""
    if name in _FILLED:
        number = kwargs.pop("fill_value") if "fill_value" in kwargs else args.pop()
        filled = function(*args, number.kind(0), **kwargs)
        with torch.no_grad():
            return filled.copy_(number.tensor)
    if isinstance(kwargs.get(_SCALED.get(name.removesuffix("_"), "")), Number) and len(args) > 1:
        scale = kwargs.pop(_SCALED[name.removesuffix("_")])
        operand = args[1].float() if getattr(args[1], "dtype", None) in (torch.bfloat16, torch.float16) else args[1]
        product = scale * operand if isinstance(operand, Number) else _with_numbers(torch.mul, "", [operand, scale], {})
        result = _with_numbers(function, name, [args[0], product, *args[2:]], kwargs)
        return result if operand is args[1] else result.to(torch.result_type(args[0], args[1]))
    others = [each for each in private.leaves((args, kwargs)) if isinstance(each, torch.Tensor)]
    others = [each for each in others if each.dtype != torch.bool] or others

    if name.strip("_") in _ARITHMETIC and others and not others[0].ndim and others[0].itemsize < 4 and not kwargs:
        # Two tensors with no dimensions would promote each other, which a number does not.
        (tensor,), row = others, others[0][None]
        result = _with_numbers(function, name, [row if x is tensor else x for x in args], kwargs)
        return tensor if result is row else result[0]

    def as_tensor(leaf: Any, dtype: torch.dtype | None = None) -> Any:
        if type(leaf) in (int, float) and name.removesuffix("_") in _CLAMPS:  # Both bounds must be of one kind.
            leaf = Number(torch.full((), leaf, dtype=torch.float64 if type(leaf) is float else torch.int64))
        if not isinstance(leaf, Number):
            return leaf
        dtype = dtype or torch.result_type(others[0] if others else leaf.kind(0), leaf.kind(0))
        if dtype.itemsize < 4 and dtype.is_floating_point and others[0].ndim and name not in ("lerp", "lerp_", "where"):
            dtype = torch.float32  # The other operand has dimensions, so it still decides the result's dtype.
        return leaf.tensor.to(dtype)

    def call(dtype: torch.dtype | None = None) -> Any:
        positional, named = private.map_leaves(lambda leaf: as_tensor(leaf, dtype), (args, kwargs))
        return function(*positional, **named)

    result = call()
    # A function that makes floats of integers, as a division does, converts the number straight to those.
    is_converted = isinstance(result, torch.Tensor) and result.is_floating_point() and "dtype" not in kwargs
    return call(result.dtype) if is_converted and others and all(map(_is_narrow_integer, others)) else result


def _is_narrow_integer(tensor: torch.Tensor) -> bool:
    return not tensor.is_floating_point() and tensor.itemsize < 8


def _from_data(name: str, args: Any, kwargs: dict[str, Any]) -> torch.Tensor | None:
    """Does the work of `torch.tensor` and its like for numbers, or lists of tensors, whose values are not known."""
    dtype = kwargs.get("dtype") or (args[0].dtype if name == "new_tensor" else None)
    data = args[name == "new_tensor"] if len(args) > (name == "new_tensor") else None
    if isinstance(data, torch.Tensor) or not any(isinstance(x, Number | TracedTensor) for x in private.leaves(data)):
        return None

    def stacked(item: Any) -> torch.Tensor:
        if isinstance(item, list | tuple):
            return torch.stack([stacked(each) for each in item])
        if isinstance(item, Number):
            return item.tensor.to(dtype or torch.result_type(item.kind(0), item.kind(0)))
        return torch.as_tensor(item, dtype=dtype).detach().reshape(())

    return stacked(data).clone().requires_grad_(kwargs.get("requires_grad", False))


def _foreach(name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """Applies an operator to each tensor of some lists in turn. The compiler fuses whatever is worth fusing."""
    pure, suffix = name.removesuffix("_"), "_" * name.endswith("_")
    args, kwargs = list(args), dict(kwargs)
    count = len(next(each for each in args if isinstance(each, list | tuple)))
    if pure in ("addcmul", "addcdiv") and (len(args) == 4 or "scalars" in kwargs):
        scale = kwargs.pop("scalars") if "scalars" in kwargs else args.pop()
        kwargs["value"] = scale.tolist() if isinstance(scale, torch.Tensor) else scale
    if pure == "norm":
        function = torch.linalg.vector_norm
    elif isinstance(args[0], list | tuple):
        function = getattr(torch.Tensor, _FOREACH.get(pure, pure) + suffix)
    else:
        function = getattr(torch, pure)

    def item(argument: Any, index: int) -> Any:
        return argument[index] if isinstance(argument, list | tuple) else argument

    rows = (([item(x, at) for x in args], {k: item(x, at) for k, x in kwargs.items()}) for at in range(count))
    results = [function(*positional, **named) for positional, named in rows]
    return args[0] if suffix else tuple(results)

"""Interprets PyTorch's operators on traced tensors, by recording the JAX code that computes each one.

It is a dispatch mode, which sits below autograd and autocast. So PyTorch itself differentiates, casts, runs hooks and
steps the optimizer, and all that arrives here is a stream of ATen calls.
"""

import itertools
import math
import re
import weakref
from collections.abc import Callable, Hashable, Iterator, Sequence
from enum import Enum, auto
from functools import cache, lru_cache, partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import torch

from meshcut.frontend.torch import operators as operators
from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import kernels, refusals, registry, tensors, values, views
from meshcut.frontend.torch.symbolic.dtypes import WIDE, array_of, cast, tensor_of, to_numpy, to_torch
from meshcut.frontend.torch.symbolic.kernels import Kernel, Same
from meshcut.frontend.torch.symbolic.tensors import Contents, TracedTensor
from meshcut.frontend.torch.symbolic.values import Call, Origin, Routine, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing import unflattening

_KERNELS: dict[Hashable, Kernel] = {}
_BUILDING: set[Hashable] = set()


class _Kind(Enum):
    COMPUTES = auto()
    VIEW = auto()
    """Returns tensors on its operand's storage."""
    METADATA = auto()
    """Reads or changes only a tensor's geometry, or is none of our business, as the profiler's operators are."""
    COMPOSITE = auto()


def computes(op: private.Operator) -> bool:
    """Tells whether an operator makes or writes elements."""
    return _kind(op) is _Kind.COMPUTES


@cache
def _kind(op: private.Operator) -> _Kind:
    if not isinstance(op, private.Operator):
        raise refusals.Untraceable(f"{op.name()} cannot be traced.", "Write it with PyTorch's ordinary operators.")
    name = private.schema(op).name.removeprefix("aten::")
    if op.namespace in ("prim", "profiler") or name.startswith(("sym_", "_has_same", "is_same", "is_set", "is_pinned")):
        return _Kind.METADATA
    if registry.translation_of(op) or private.schema(op).name in registry.DECOMPOSITIONS:
        return _Kind.COMPUTES
    if private.is_composite(op):
        return _Kind.COMPOSITE
    if torch.Tag.inplace_view in op.tags or name == "set_":
        return _Kind.METADATA
    is_view = op.is_view or name in ("_unsafe_view", "unsafe_split", "unsafe_split_with_sizes")
    return _Kind.VIEW if is_view and op.namespace == "aten" else _Kind.COMPUTES


registry.on_change += [_KERNELS.clear, _kind.cache_clear]


class Interpreter(private.DispatchMode):
    """Gives each operator's results their values. `Replay` adds all that a user's code needs beyond that."""

    supports_higher_order_operators = True  # They then come here, and are refused by name.

    def __init__(self, key: Any) -> None:
        super().__init__()
        self.key = None if key is None else values.given(key)
        self.origin = Origin()
        self._pending: list[weakref.ref[Call]] = []
        self._draws = itertools.count()

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with private.without_function_modes():
            return self.dispatch(op, args, kwargs or {})

    def dispatch(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        kind = _kind(op)
        if kind is _Kind.COMPUTES:
            if op in unflattening.MATMULS and unflattening.applies(args, kwargs):
                with self.resumed():
                    return unflattening.matmul(*args)
            return self.compute(op, args, kwargs)
        if kind is _Kind.COMPOSITE:
            with self.resumed():
                return private.call_composite(op, *args, **kwargs)
        if kind is _Kind.METADATA and op.namespace == "aten" and private.schema(op).is_mutable:
            self._require_writable(args[0])
            if op in (torch.ops.aten.resize_.default, torch.ops.aten.resize_as_.default) and not args[0].is_meta:
                self._reserve(args[0], args[1].numel() if isinstance(args[1], torch.Tensor) else math.prod(args[1]))
        with private.without_python_dispatch():  # These never touch the data, so PyTorch's own kernels can run.
            result = op(*args, **kwargs)
            if kind is _Kind.METADATA or not isinstance(args[0], TracedTensor):
                return result
            if isinstance(result, torch.Tensor):
                return private.as_subclass(TracedTensor, result)
            return [private.as_subclass(TracedTensor, each) for each in result]

    def _reserve(self, tensor: torch.Tensor, count: int) -> None:
        """Moves a tensor to a larger storage if it needs one for this many elements. Its own cannot grow."""
        old, offset = _flat(tensor), int(tensor.storage_offset())
        if count and offset + count > old.shape[0]:
            larger, contents = Geometry.contiguous([offset + count], tensor.dtype), self.contents(tensor)
            moved = self.new_tensor(larger, self.apply(_reading(contents.base, larger), [contents.value])[0])
            contents.refusal = "This reads a view of a tensor that resize_ has enlarged since. Take the view again."
            with private.without_python_dispatch():
                tensor.set_(moved.untyped_storage(), offset, tensor.shape, tensor.stride())

    def resumed(self) -> Any:
        """Returns a context in which operators come here again. PyTorch leaves the mode while it handles a call."""
        return private.pushed(self)

    def compute(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        operands: list[torch.Tensor] = []
        signature = (op, kernels.signature((args, tuple(kwargs.items())), operands), kernels.settings())
        if _is_meta(kwargs, operands):
            return _on_meta(op, args, kwargs, operands)
        if operands and operands[0].is_meta and re.search(r"::new_|_like$", private.schema(op).name):
            return self.compute(op, (tensors.empty(Geometry.of(operands[0])), *args[1:]), kwargs)
        key = self.draw((*args, *kwargs.values())) if kernels.draws(op) else None
        inputs = [self.operand(each) for each in operands] + ([key] if key else [])
        if not (kernel := _KERNELS.get((signature, key and key.dtype))):
            try:
                kernel = _KERNELS[signature, key and key.dtype] = _build(signature, op, args, kwargs, key)
            except refusals.Untraceable:
                if all(each.is_known for each in inputs):
                    return self._run_eagerly(op, args, kwargs, operands, inputs)
                if (simpler := self._without_masks(op, args)) is None:
                    raise
                with self.resumed():
                    return simpler(**kwargs)
        results = iter(self.apply(kernel.routine, inputs))
        returned = self._returned(kernel.returned, results, operands)
        for position in kernel.written:
            self.write(operands[position], next(results))
        for message in kernel.checks:
            self.check(message, next(results))
        return returned

    def positions_in(self, mask: torch.Tensor) -> Callable[[], torch.Tensor] | None:
        """Returns a function that computes `mask.nonzero()`, or None if the shape of that is not known."""
        return mask.nonzero if self.operand(mask).is_known else None

    def _without_masks(self, op: private.Operator, args: Any) -> Callable[..., Any] | None:
        """Returns the same call with positions in place of the masks that it indexes by, if their counts are known."""

        def positions(x: Any) -> Callable[[], torch.Tensor] | None:
            return self.positions_in(x) if x is not None and x.dtype == torch.bool else None

        def indexed(op: Any, x: torch.Tensor, indices: Any, *rest: Any, **kwargs: Any) -> Any:
            parts = (find().unbind(1) if (find := positions(each)) else [each] for each in indices)
            return op(x, [each for part in parts for each in part], *rest, **kwargs)

        if op is torch.ops.aten.nonzero.default:
            return self.positions_in(args[0])
        if op is torch.ops.aten.masked_select.default and positions(args[1]):
            return lambda: torch.Tensor.__getitem__(*torch.broadcast_tensors(*args))
        is_indexing = private.schema(op).name.strip("_") in ("aten::index", "aten::index_put", "aten::_index_put_impl")
        return partial(indexed, op, *args) if is_indexing and any(map(positions, args[1])) else None

    def _returned(self, described: Any, results: Iterator[Value], operands: list[torch.Tensor]) -> Any:
        if isinstance(described, Geometry):
            return self.new_tensor(described, next(results))
        if isinstance(described, Same):
            if operands[described.operand].shape != described.shape:
                self.dispatch(torch.ops.aten.resize_.default, (operands[described.operand], described.shape), {})
            return operands[described.operand]
        return described and type(described)(self._returned(each, results, operands) for each in described)

    def _run_eagerly(
        self, op: private.Operator, args: Any, kwargs: Any, operands: list[torch.Tensor], inputs: list[Value]
    ) -> Any:
        """Has PyTorch itself make a call whose operands are all known, and keeps the results as constants."""
        with private.without_modes():
            real = [tensor_of(values.contents(each)) for each in inputs]
            args, kwargs = kernels.substitute((args, kwargs), iter(real))
            result = op(*args, **kwargs)
        same = {id(each): operand for each, operand in zip(real, operands, strict=True)}
        for each in kernels.written_by(op, args, kwargs):
            self._returned(Same(0, tuple(each.shape)), iter(()), [same[id(each)]])
            self.write(same[id(each)], self.operand(each))

        def traced(leaf: Any) -> Any:
            if not isinstance(leaf, torch.Tensor):
                return leaf
            if id(leaf) in same and private.schema(op).is_mutable:
                return same[id(leaf)]
            return self.new_tensor(Geometry.contiguous(leaf.shape, leaf.dtype), self.operand(leaf))

        return private.map_leaves(traced, result)

    def draw(self, arguments: Sequence[Any]) -> Value:
        """Returns the key for a random operator with these arguments."""
        if self.key is None:
            raise refusals.no_translation("that draws here", "it is not tagged nondeterministic_seeded")
        return self.fold_in(self.key, next(self._draws))

    def fold_in(self, key: Value, number: int | Value) -> Value:
        folded = number if isinstance(number, Value) else values.constant(np.array(number, np.uint32))
        return self.apply(_folding(key.shape, key.dtype), [key, folded])[0]

    def check(self, message: str, holds: Value) -> None:
        """Notes that the call is wrong unless a boolean holds."""
        registry.require(self.array(holds), message)

    def apply(self, routine: Routine, operands: Sequence[Value]) -> list[Value]:
        results = values.apply(routine, operands, self.origin)
        if results:
            self._pending.append(weakref.ref(results[0].call))
        return results

    def array(self, value: Value) -> Any:
        """Returns a value in the current JAX trace. Every call that is still alive goes first, to keep their order."""
        trace, pending, self._pending = values.current_trace(), self._pending, []
        if value.call.trace is not None and value.call.trace != trace:
            raise refusals.outlives_its_step()
        alive = [call for each in pending if (call := each()) and (call.trace is None or call.trace == trace)]
        values.emit([*alive, value.call])
        with jax.enable_x64():
            return jnp.asarray(value.call.arrays[value.index])

    def new_tensor(self, geometry: Geometry, value: Value) -> TracedTensor:
        tensor = tensors.empty(geometry)
        self.write(tensor, value, geometry)
        return tensor

    def operand(self, tensor: torch.Tensor) -> Value:
        """Returns a tensor's elements as they are now. A real tensor is a constant."""
        if not isinstance(tensor, TracedTensor):
            if tensor.layout != torch.strided or tensor.is_meta:
                raise refusals.no_translation("that is called here", f"it has a {tensor.layout} {tensor.device} tensor")
            with private.without_modes():
                return values.constant(array_of(tensor))
        return self.elements(self.contents(tensor), Geometry.of(tensor))

    def elements(self, contents: Contents, view: Geometry) -> Value:
        """Returns the elements of one view of a storage."""
        if view == contents.base:
            return contents.value
        if view not in contents.views:
            contents.views[view] = self.apply(_reading(contents.base, view), [contents.value])[0]
        return contents.views[view]

    def contents(self, tensor: torch.Tensor) -> Contents:
        """Returns what a traced tensor's storage holds. One that was never written holds zeros."""
        if contents := tensors.contents_of(tensor):
            return contents
        base = _flat(tensor)
        tensors.attach(tensor, contents := Contents(base, self.apply(_zeros(base), [])[0]))
        return contents

    def write(self, tensor: torch.Tensor, value: Value, view: Geometry | None = None) -> None:
        """Replaces a tensor's elements, and so those of every view that shares them."""
        self._require_writable(tensor)
        view, nbytes = view or Geometry.of(tensor), tensor.untyped_storage().nbytes()
        if _fills(view, nbytes):
            tensors.attach(tensor, Contents(view, value))
        elif 0 not in view.shape:
            contents = self.contents(tensor)
            (new,) = self.apply(_writing(contents.base, view), [contents.value, value])
            tensors.attach(tensor, Contents(contents.base, new))

    def _require_writable(self, tensor: torch.Tensor) -> None:
        if not isinstance(tensor, TracedTensor) and not tensor.is_meta:
            raise refusals.writes_to_real_tensor()

    def converted(self, value: Value, shape: Sequence[int], dtype: torch.dtype) -> Value:
        """Returns a value cast and broadcast to a tensor's type."""
        if value.shape == tuple(shape) and value.dtype == to_numpy(dtype):
            return value
        return self.apply(_converting(value.shape, value.dtype, tuple(shape), dtype), [value])[0]


def _build(signature: Hashable, op: private.Operator, args: Any, kwargs: Any, key: Value | None) -> Kernel:
    if signature in _BUILDING:  # Its decomposition has come round to itself.
        raise refusals.no_translation(op.name())
    _BUILDING.add(signature)
    try:
        return kernels.build(op, args, kwargs, key, _decompose)
    except NotImplementedError as error:
        raise refusals.no_translation(op.name(), str(error)) from None
    finally:
        _BUILDING.remove(signature)


def _decompose(function: Callable[..., Any], arguments: Any, key: Any) -> tuple[list[Any], dict[int, Any]]:
    """Interprets a PyTorch function of JAX arrays. Returns its results, and the operands that it wrote by position."""
    inner, operands = Interpreter(key), list[tuple[TracedTensor, Value]]()

    def tensor(leaf: Any) -> Any:
        if not isinstance(leaf, jax.Array):
            return leaf
        value = values.given(leaf)
        operands.append((inner.new_tensor(Geometry.contiguous(leaf.shape, to_torch(leaf.dtype)), value), value))
        return operands[-1][0]

    args, kwargs = private.map_leaves(tensor, arguments)
    with private.without_modes(), inner.resumed():
        returned = function(*args, **kwargs)
    results = [inner.operand(each) if isinstance(each, torch.Tensor) else each for each in private.leaves(returned)]
    written = {at: inner.operand(each) for at, (each, old) in enumerate(operands) if inner.contents(each).value != old}
    arrays = [inner.array(each) if isinstance(each, Value) else each for each in results]
    return arrays, {position: inner.array(value) for position, value in written.items()}


def _is_meta(kwargs: dict[str, Any], operands: list[torch.Tensor]) -> bool:
    device = kwargs.get("device")
    return torch.device(device).type == "meta" if device else any(each.is_meta for each in operands)


def _on_meta(op: private.Operator, args: Any, kwargs: Any, operands: list[torch.Tensor]) -> Any:
    """Makes a call whose results are on the meta device, and so have no elements to trace."""
    if private.schema(op).is_mutable and not operands[0].is_meta:
        raise refusals.Untraceable("This copies from a meta tensor, which has no data.", "Initialise or load it first.")
    stand_ins = (torch.empty_like(x, device="meta") if isinstance(x, TracedTensor) else x for x in operands)
    with private.without_python_dispatch():
        args, kwargs = kernels.substitute((args, kwargs), stand_ins)
    return op(*args, **kwargs)


def _flat(tensor: torch.Tensor) -> Geometry:
    return Geometry.contiguous([tensor.untyped_storage().nbytes() // tensor.itemsize], tensor.dtype)


def _type(geometry: Geometry) -> jax.ShapeDtypeStruct:
    return jax.ShapeDtypeStruct(geometry.shape, to_numpy(geometry.dtype))


_fills = lru_cache(maxsize=1 << 14)(Geometry.fills)


@cache
def _zeros(geometry: Geometry) -> Routine:
    dtype = to_numpy(geometry.dtype)
    return Routine(lambda: [jnp.zeros(geometry.shape, dtype)], [], dtype in WIDE)


@cache
def _reading(base: Geometry, view: Geometry) -> Routine:
    if not math.prod(base.shape):
        return Routine(lambda _: _zeros(view).run(), [_type(base)], to_numpy(view.dtype) in WIDE)
    return Routine(lambda x: [views.read(base, view, x)], [_type(base)], to_numpy(view.dtype) in WIDE)


@cache
def _writing(base: Geometry, view: Geometry) -> Routine:
    write = partial(views.write, base, view)
    return Routine(lambda old, new: [write(old, new)], [_type(base), _type(view)])


@cache
def _converting(shape: tuple[int, ...], dtype: Any, new_shape: tuple[int, ...], new_dtype: torch.dtype) -> Routine:
    wanted = to_numpy(new_dtype)
    like = jax.ShapeDtypeStruct(shape, dtype)
    return Routine(lambda x: [jnp.broadcast_to(cast(x, wanted), new_shape)], [like], wanted in WIDE)


@cache
def _folding(shape: tuple[int, ...], dtype: Any) -> Routine:
    types = [jax.ShapeDtypeStruct(shape, dtype), jax.ShapeDtypeStruct((), jnp.uint32)]
    return Routine(lambda key, number: [jax.random.fold_in(key, number)], types)

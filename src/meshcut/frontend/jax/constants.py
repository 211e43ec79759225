"""Folds constants: it works out the small integer arrays that do not depend on the program's arguments.

JAX computes even a fixed position with a few operations. `x.at[-1].set(0)`, for example, adds the length to -1 and
broadcasts the sum. A sharding rule that knows the position can exchange just the edges of its shards, while one that
does not must allow for any position. Floats are never folded, so that NumPy's rounding cannot replace XLA's.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from meshcut.ir.graph import Op, Region, Value

MOST_ELEMENTS = 64
"""Larger arrays are data and not positions, so they are not folded."""

_ELEMENTWISE: dict[str, Callable[..., Any]] = {
    "add": np.add,
    "sub": np.subtract,
    "max": np.maximum,
    "min": np.minimum,
    "lt": np.less,
    "convert_element_type": np.asarray,
}

_UNDERSTOOD_PARAMS = {
    "broadcast_in_dim": {"shape", "broadcast_dimensions"},
    "concatenate": {"dimension"},
    "convert_element_type": {"new_dtype", "weak_type"},
    "mul": {"out_dtype"},
    "reshape": {"new_sizes", "dimensions"},
    "slice": {"start_indices", "limit_indices", "strides"},
    "squeeze": {"dimensions"},
}
"""An operation with any other parameter set is not folded, so a parameter that JAX adds cannot be overlooked."""


class ConstantFolder:
    """Remembers the contents of each value that could be worked out, as the importer meets the operations in order."""

    def __init__(self) -> None:
        self._arrays: dict[Value, np.ndarray] = {}

    def contents(self, value: Value) -> np.ndarray | None:
        """Returns the array that a value always holds, or None if that is unknown or is not a small integer array."""
        return value.constant if value.constant is not None and _is_small_integer(value) else self._arrays.get(value)

    def fold(self, op: Op) -> None:
        """Works out the operation's result, if all its operands are known. The operation stays in the graph."""
        if len(op.results) != 1 or not _is_small_integer(result := op.results[0]):
            return
        operands = [array for operand in op.operands if (array := self.contents(operand)) is not None]
        if len(operands) == len(op.operands) and (array := _evaluate(op, operands)) is not None:
            self._arrays[result] = np.asarray(array).astype(result.dtype).reshape(result.shape)

    def copy(self, originals: Sequence[Value], copies: Sequence[Value]) -> None:
        """Records that each of the leading `copies` equals its original, as a loop's invariant parameters do."""
        for original, copy in zip(originals, copies, strict=False):
            if (array := self.contents(original)) is not None:
                self._arrays[copy] = array

    def as_constant(self, value: Value) -> Value:
        """Returns a constant in place of a scalar whose contents are known, and any other value unchanged."""
        return Value(value.type, constant=self._arrays[value]) if value in self._arrays and not value.rank else value


def copy_constants(graph: Region) -> None:
    """Gives a graph its own copies of the NumPy arrays that it closes over, which their owner may change later."""
    values = {value for op in graph.walk() for value in op.operands}
    values.update(value for region in graph.walk_regions() for value in region.results)
    copies: dict[int, np.ndarray] = {}
    for value, array in [(value, value.constant) for value in values]:
        # The view of a `jax.Array` cannot change, but a read-only view of a NumPy array can.
        if isinstance(array, np.ndarray) and (array.flags.writeable or isinstance(array.base, np.ndarray)):
            if id(array) not in copies:
                stored = array[(*(slice(None) if stride else slice(1) for stride in array.strides), ...)].copy()
                copies[id(array)] = stored if stored.shape == array.shape else np.broadcast_to(stored, array.shape)
            value.constant = copies[id(array)]


def _is_small_integer(value: Value) -> bool:
    return not value.type.is_key and value.dtype.kind in "biu" and value.type.size <= MOST_ELEMENTS


def _evaluate(op: Op, operands: list[np.ndarray]) -> Any:
    """Returns the result's elements in row-major order, for the caller to cast and reshape, or None if it cannot."""
    params, shape = op.params, op.results[0].shape
    if {key for key, value in params.items() if value is not None} - _UNDERSTOOD_PARAMS.get(op.name, set()):
        return None
    match op.name:
        case "squeeze":
            return operands[0]
        case "reshape":
            return operands[0] if params["dimensions"] is None else operands[0].transpose(params["dimensions"])
        case "broadcast_in_dim":
            targets = params["broadcast_dimensions"]
            added = [dim for dim in range(len(shape)) if dim not in targets]
            return np.broadcast_to(np.expand_dims(operands[0].transpose(np.argsort(targets)), added), shape)
        case "select_n":
            which, cases = operands[0].astype(np.int64), operands[1:]
            # JAX leaves the result for an index out of range to the backend.
            return np.choose(which, cases) if ((which >= 0) & (which < len(cases))).all() else None
        case "mul":
            return np.multiply(
                *(operand.astype(op.results[0].dtype) for operand in operands)
            )  # The result may be wider.
        case "concatenate":
            return np.concatenate(operands, params["dimension"])
        case "slice":
            strides = params["strides"] or [1] * len(shape)
            return operands[0][tuple(map(slice, params["start_indices"], params["limit_indices"], strides))]
        case name if name in _ELEMENTWISE:
            return _ELEMENTWISE[name](*operands)
    return None

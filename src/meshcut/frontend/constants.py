"""Works out the small integers that do not depend on the program's arguments.

JAX turns `x.at[1:-1]` into a scatter, with arithmetic that makes its position. A rule that knows the position can
exchange just the edges of its blocks, while one that does not must allow for any.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from meshcut.ir.graph import Op, Value

MOST_ELEMENTS = 64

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


class Known:
    def __init__(self) -> None:
        self._arrays: dict[Value, np.ndarray] = {}

    def of(self, value: Value) -> np.ndarray | None:
        return value.constant if value.constant is not None and _is_small_integer(value) else self._arrays.get(value)

    def learn(self, op: Op) -> None:
        if len(op.results) != 1 or not _is_small_integer(result := op.results[0]):
            return
        operands = [array for operand in op.operands if (array := self.of(operand)) is not None]
        if len(operands) == len(op.operands) and (array := _evaluate(op, operands)) is not None:
            self._arrays[result] = np.asarray(array).astype(result.dtype).reshape(result.shape)

    def pass_on(self, operands: Sequence[Value], copies: Sequence[Value]) -> None:
        for operand, copy in zip(operands, copies, strict=False):
            if (array := self.of(operand)) is not None:
                self._arrays[copy] = array

    def as_constant(self, value: Value) -> Value:
        """Only scalars, which cost nothing to repeat."""
        return Value(value.type, constant=self._arrays[value]) if value in self._arrays and not value.rank else value


def _is_small_integer(value: Value) -> bool:
    return not value.type.is_key and value.dtype.kind in "biu" and value.type.size <= MOST_ELEMENTS


def _evaluate(op: Op, operands: list[np.ndarray]) -> Any:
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
            return np.multiply(*(operand.astype(op.results[0].dtype) for operand in operands))  # It may widen.
        case "concatenate":
            return np.concatenate(operands, params["dimension"])
        case "slice":
            strides = params["strides"] or [1] * len(shape)
            return operands[0][tuple(map(slice, params["start_indices"], params["limit_indices"], strides))]
        case name if name in _ELEMENTWISE:
            return _ELEMENTWISE[name](*operands)
    return None

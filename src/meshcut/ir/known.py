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
    "select_n": lambda which, *cases: np.choose(which.astype(int), cases, mode="clip"),
    "convert_element_type": np.asarray,
}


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
    match op.name:
        case "squeeze" | "reshape":
            return operands[0]
        case "broadcast_in_dim":
            sizes = dict(zip(params["broadcast_dimensions"], operands[0].shape, strict=True))
            return np.broadcast_to(operands[0].reshape([sizes.get(dim, 1) for dim in range(len(shape))]), shape)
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

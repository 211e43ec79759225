"""Finds the values of a graph that hold the same numbers but for rounding, by value numbering that sees through casts.

`vmap`, `stack` and `lax.map` rearrange a weight and its master copy each by an operation of its own, so neither is
computed from the other. Both are still the same rearrangement of the same values.
"""

from collections.abc import Hashable, Sequence
from typing import NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.ir import Op, Scan, Value

CAST = "convert_element_type"
_REARRANGING = {"broadcast_in_dim", "concatenate", "stack", "reshape", "transpose", "squeeze", "slice", "rev"}


class Form(NamedTuple):
    """What a value is made of, with its casts left out."""

    identity: int
    """It is equal for values that are made of the very same values."""
    outline: int
    """It is equal for values that differ only in their constants."""
    constants: tuple[np.ndarray, ...]
    is_computed: bool
    """Whether any of its numbers comes from arithmetic, a draw or a file, and not from a constant."""
    itemsize: int
    """That of the narrowest type that its numbers have passed through."""

    @property
    def is_telling(self) -> bool:
        """Whether the value is more than a filling. Code may use one array of zeros or ones for unrelated leaves."""
        return self.is_computed or any((each != each.flat[0]).any() for each in self.constants)

    @property
    def is_zero(self) -> bool:
        return not self.is_computed and not any(each.any() for each in self.constants)

    def equals(self, other: "Form") -> bool:
        """Returns whether two values have the same numbers, or one has the other's rounded."""
        return self.outline == other.outline and all(map(are_equal, self.constants, other.constants))


class Forms:
    """The form of every value that some operations define. Those in `opaque` stand for numbers that are unknown."""

    def __init__(self, ops: Sequence[Op], opaque: Sequence[Value]) -> None:
        self._numbers: dict[Hashable, int] = {}
        self._forms = {value: self._of_its_own(value) for value in opaque}
        self._follow(ops)

    def __getitem__(self, value: Value) -> Form:
        if value not in self._forms:
            form = self._of_its_own(value)
            if isinstance(value.constant, np.ndarray) and value.type.size:
                form = form._replace(outline=self._number(value.shape), constants=(value.constant,), is_computed=False)
            self._forms[value] = form
        return self._forms[value]

    def _number(self, *parts: Hashable) -> int:
        return self._numbers.setdefault(parts, len(self._numbers))

    def _of_its_own(self, value: Value) -> Form:
        return Form(self._number(value), self._number(value), (), True, value.dtype.itemsize)

    def _follow(self, ops: Sequence[Op]) -> None:
        for op in ops:
            if isinstance(op, Scan):
                self._follow(op.body.ops)
                self._forms.update((stack, self._arranged(op, [row])) for row, stack in op.outputs)
            elif not op.operands or len(op.results) != 1 or (result := op.results[0]) in self._forms:
                continue
            elif is_rounding(op):
                form = self[op.operands[0]]
                self._forms[result] = form._replace(itemsize=min(form.itemsize, result.dtype.itemsize))
            elif op.name in _REARRANGING:
                form = self._arranged((op.name, repr(op.params)), op.operands)
                is_new_array = op.name == "broadcast_in_dim" and not op.operands[0].rank and result.type.size > 1
                self._forms[result] = form._replace(identity=self._number(result)) if is_new_array else form

    def _arranged(self, how: Hashable, operands: Sequence[Value]) -> Form:
        forms = [self[operand] for operand in operands]
        return Form(
            self._number(how, *(form.identity for form in forms)),
            self._number(how, *(form.outline for form in forms)),
            tuple(each for form in forms for each in form.constants),
            any(form.is_computed for form in forms),
            min(form.itemsize for form in forms),
        )


def is_rounding(op: Op) -> bool:
    """Returns whether an operation casts floats to floats, or integers to integers."""
    return op.name == CAST and any(
        all(jnp.issubdtype(value.dtype, kind) for value in (*op.operands, *op.results))
        for kind in (jnp.floating, jnp.integer)
    )


def are_equal(first: np.ndarray, second: np.ndarray) -> bool:
    """Returns whether two arrays are equal once the wider is rounded to the other's type."""
    narrow, wide = sorted((first, second), key=lambda array: array.itemsize)
    with np.errstate(all="ignore"):
        is_possible = wide.flat[:8].astype(narrow.dtype).tobytes() == narrow.flat[:8].tobytes()
        return is_possible and bool((wide.astype(narrow.dtype) == narrow).all())

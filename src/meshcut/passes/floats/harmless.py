"""Lists the few ways in which a rounded value may meet itself with other last bits. meetings.py forbids all others.

Two copies that a pass has made may be combined only **in a derivative**. A gradient from one copy of an activation is
multiplied by a slope from another, as with `jax.checkpoint`, and the error stays relative to the product. Copies of a
table that depends on no argument, such as the sines that every layer reads, are followed only up to a dense matmul,
and may meet in it if they lead to no decision, as the rotary tables of queries and keys do.
Copies of a large array are followed only up to **the mean in a normalization** that divides by a square root with a
fair epsilon. The error is a last bit over the root of epsilon, which another order of the sum causes too.

The outcome of a decision about one copy may choose among the elements of another, as long as no root, logarithm or
division follows before **a dense matmul, a sum of terms that cannot be negative, or a variance's epsilon**.

A large value that the graph computes once is left for XLA to fuse into each reader, as under `jax.jit`, if its readers
meet in a derivative, or else:

- **Through a dense matmul**, as in a residual connection or a gate.
- **Through the mean of many of its elements**, as in a normalization, if a division by their spread has a fair epsilon.

A small array, such as one number for each example, is cheap to store, so these two do not apply to it. Nor do they to
a product that a sum reads, as in `h - h @ projection` with `h = a * b`, since only the matmul would see it rounded.
"""

from collections.abc import Callable, Hashable, Iterable
from functools import cached_property

from meshcut.ir import Op, Value
from meshcut.passes.floats.float_flow import FloatFlow
from meshcut.rules.ops.elementwise import QUANTIZE, ROUND_TERMS
from meshcut.rules.rounding import (
    Arithmetic,
    arithmetic_of,
    constant_gain,
    is_elementwise,
    is_float,
    multiplies_matrices,
    name_of,
    only_moves,
    singular_operands,
)

SMALL_FRACTION = 1 / 16
"""An array is small if it is a vector, or at most this fraction of an array that it was made from."""
MANY = 16
"""The least number of terms in a mean that is let be."""
LEAST_EPSILON = 9e-7
"""The least constant that counts as keeping a variance away from zero. Flax's default is 1e-6."""
MOST_GAIN = 256
"""The largest constant by which a centred array may be multiplied."""
_DERIVATIVES = {"add_any", "attention_backward", "conv_general_dilated", "div", "dot_general", "mul"}
_EXTREMES = {"abs", "clamp", "cummax", "cummin", "max", "min", "reduce_max", "reduce_min", "sort", "top_k"}
_EXTREMES |= {"reduce_window_max", "reduce_window_min", "scatter-max", "scatter-min"}
"""The operations that are exact, but not linear."""
_CLAMPS = {"clamp", "max", "min"}
_NEVER_NEGATIVE = {"abs", "exp", "exp2", "square"}
_STATISTICS = {"add", "div", "integer_pow", "max", "mul", "neg", "reduce_sum", "rsqrt", "sqrt", "square", "sub"}
"""The operations that may lie between a normalization's means and its result."""


class _Sizes(dict[Value, int]):
    """A size for each value, which is the value's own until another is set."""

    def __missing__(self, value: Value) -> int:
        return value.type.size


class Harmless:
    """Recognises the harmless cases in one graph."""

    def __init__(self, flow: FloatFlow, *, sizes_by_tile: bool = False, looks_behind_matmuls: bool = False):
        self.flow = flow
        self._sizes_by_tile = sizes_by_tile
        """Whether an array in a loop is compared with the loop's tiles, and not with the arrays they are cut from."""
        self._looks_behind_matmuls = looks_behind_matmuls
        """Whether what a recomputed matmul reads counts as recomputed too. Before a clipped gradient, that is wrong."""
        self._spared: set[Value] = set()
        """The values that follow the subtraction of a mean, and that lead to nothing which could magnify an error."""

    def is_gradient(self, op: Op) -> bool:
        """Returns whether an operation belongs to the backward pass, and does not recompute an activation."""
        return op in self._gradients

    def is_derivative(self, op: Op) -> bool:
        """Returns whether an operation multiplies a gradient by a slope, or adds up such products."""
        return op in self._gradients and name_of(op) in _DERIVATIVES

    @cached_property
    def _gradients(self) -> set[Op]:
        backward = set(filter(_is_only_backward, self.flow.nests))
        return backward - self._recomputed_by_hand(backward - self._quantizing)

    def _recomputed_by_hand(self, backward: set[Op]) -> set[Op]:
        """Returns the operations with which a `custom_vjp` computes a slope, as in `exp(q @ k * scale - lse)`.

        A backward pass is linear in its gradients, so what it feeds to any other function is taken for an activation.
        """

        def passes(op: Op) -> bool:
            stops = name_of(op) == "add_any" or (multiplies_matrices(op) and not self._looks_behind_matmuls)
            return op in backward and not stops

        arguments = [value for op in backward for value in _nonlinear_operands(op)]
        return set(self._makers(self.flow.made_from(arguments[0], passes, *arguments))) if arguments else set()

    @cached_property
    def _quantizing(self) -> set[Op]:
        """The operations that fit a matmul's operand to 8 bits (passes/float8.py). They treat a gradient as one too."""
        quantizers = [op for op in self.flow.nests if name_of(op) == QUANTIZE]
        if not (arrays := [op.operands[0] for op in quantizers]):
            return set()

        def behind(passes: Callable[[Op], bool]) -> list[Op]:
            return self._makers(self.flow.made_from(arrays[0], passes, *arrays))

        found = {*quantizers, *(op for op in behind(lambda op: name_of(op) in _CLAMPS) if name_of(op) in _CLAMPS)}
        for maximum in (op for op in behind(lambda op: not multiplies_matrices(op)) if name_of(op) == "reduce_max"):
            magnitudes = [op for op in self._makers(maximum.operands) if name_of(op) == "abs"]
            found.update([maximum, *magnitudes] if magnitudes else [])
        return found

    @cached_property
    def small(self) -> set[Value]:
        """The results of operations that are cheap to store."""
        flow, found, largest = self.flow, set[Value](), _Sizes()
        for op in flow.steps:
            if isinstance(op, Value):
                largest[op] = max([largest[each] for each in flow.links[op]]) or op.type.size
                continue
            if multiplies_matrices(op):
                behind = op.operands[0].type.size
            elif self._sizes_by_tile and name_of(op) in ("dynamic_slice", "read_row"):
                behind = 0
            else:
                behind = max([0, *[largest[each] for each in op.operands if each in flow.inexact]])
            for result in op.results:
                size = result.type.size
                largest[result] = max(size, behind)
                if size <= SMALL_FRACTION * largest[result] or result.rank <= 1:
                    found.add(result)
        return found

    def is_dense_matmul(self, op: Op) -> bool:
        """Returns whether an operation is a matmul, and not a mask or an inner product that is written as one."""
        return multiplies_matrices(op) and not self.flow.masks(op)

    def needs_no_guard(self, op: Op) -> bool:
        """Returns whether no decision about an operation's operands can be what keeps its result from a singularity."""
        if name_of(op) != "reduce_sum":
            return self.is_dense_matmul(op)
        terms = self.flow.producers.get(self._uncast(op.operands[0]))
        return terms is not None and _is_never_negative(terms)

    def is_variance(self, value: Value) -> bool:
        """Returns whether a value is a small statistic of squares, to which a fair epsilon has been added."""
        return value in self.small and value in self._after_squares and self._has_epsilon(value)

    @cached_property
    def _after_squares(self) -> set[Value]:
        """The floats that a sum of squares leads to through small operations."""
        flow, readers = self.flow, dict[Value, list[Value]]()
        for value in {*flow.producers, *flow.links}:
            op = flow.producers.get(value)
            for source in flow.links[value] if op is None else op.operands if op.results[0] in self.small else ():
                readers.setdefault(source, []).append(value)
        sums = (value for value, op in flow.producers.items() if name_of(op) == "reduce_sum")
        found, waiting = set[Value](), [value for value in sums if self.needs_no_guard(flow.producers[value])]
        while waiting:
            value = waiting.pop()
            if value not in found and value in flow.fractional:
                found.add(value)
                waiting += readers.get(value, ())
        return found

    def is_mean_of_many(self, op: Op) -> bool:
        """Returns whether an operation divides a sum by a constant number of terms."""
        count = self.flow.scalar(op.operands[1]) if name_of(op) == "div" else None
        if not (count and count >= MANY):
            return False
        parts = self.flow.made_from(op.operands[0], self._keeps_sum)
        is_mean = any(name_of(each) == "reduce_sum" for each in self._makers(parts))
        return is_mean and self._is_never_magnified(self._centred_by(op))

    def is_normalizing_mean(self, op: Op) -> bool:
        """Returns whether an operation is the division in a normalization's mean or variance, or its transpose."""
        if name_of(op) != "div":
            return False
        if self.is_gradient(op):
            return self._all_normalize.get(self._kind_of_division(op), False)
        return op in self._normalizing_means

    def _kind_of_division(self, op: Op) -> Hashable:
        """Returns the constant divisor and the size of a division, which its transpose shares, or else None."""
        count = self.flow.scalar(op.operands[1]) if name_of(op) == "div" else None
        return (count, op.results[0].type.size) if count else None

    @cached_property
    def _all_normalize(self) -> dict[Hashable, bool]:
        """Whether all forward divisions of a kind normalize, since a transpose does not say whose it is."""
        found: dict[Hashable, bool] = {}
        for op in self._forward_divisions:
            if kind := self._kind_of_division(op):
                found[kind] = found.get(kind, True) and op in self._normalizing_means
        return found

    @cached_property
    def _normalizing_means(self) -> set[Op]:
        return set(filter(self._only_normalizes, filter(self.is_mean_of_many, self._forward_divisions)))

    @cached_property
    def _forward_divisions(self) -> list[Op]:
        return [op for op in self.flow.nests if name_of(op) == "div" and not self.is_gradient(op)]

    def _only_normalizes(self, mean: Op) -> bool:
        """Returns whether a mean leads to a division by a root with a fair epsilon, and to nothing steep."""
        normalized, seen, waiting = list[Value](), set[Value](), list(mean.results)
        while waiting:
            if (value := waiting.pop()) in seen or not is_float(value):
                continue
            seen.add(value)
            for user in self.flow.users[value]:
                if isinstance(user, Value):
                    waiting.append(user)
                elif self.is_gradient(user) or not any(map(is_float, user.results)):
                    continue
                elif self._divides_by_a_root(user):
                    normalized += user.results
                elif self._is_gentle_statistic(user):
                    waiting += user.results
                else:
                    return False
        return bool(normalized) and self._is_never_magnified(normalized)

    def _is_gentle_statistic(self, op: Op) -> bool:
        is_listed = name_of(op) in _STATISTICS or self._keeps_sum(op)
        return (
            is_listed and (constant_gain(op) or 1) <= MOST_GAIN and all(map(self._has_epsilon, singular_operands(op)))
        )

    def _divides_by_a_root(self, op: Op) -> bool:
        if name_of(op) not in ("div", "mul") or op.results[0] in self.small:
            return False
        scales = self._makers(part for each in op.operands for part in self.flow.made_from(each, self._makes_a_scale))
        poles = [operand for each in (op, *scales) for operand in singular_operands(each)]
        return any(name_of(each) in ("rsqrt", "sqrt") for each in scales) and all(map(self._has_epsilon, poles))

    def _centred_by(self, mean: Op) -> list[Value]:
        """Returns the large results of the operations that read a mean as it is."""
        found, seen, waiting = list[Value](), set[Value](), list(mean.results)
        while waiting:
            if (value := waiting.pop()) in seen:
                continue
            seen.add(value)
            for user in self.flow.users[value]:
                if isinstance(user, Value):
                    waiting.append(user)
                elif _keeps_number(user) or name_of(user) == "neg":
                    waiting += user.results
                elif not self.is_derivative(user):
                    found += [result for result in user.results if result not in self.small]
        return found

    def _spares_a_difference(self, op: Op, value: Value) -> bool:
        """Returns whether an operation has a bounded slope in a value that may be a last bit away from zero."""
        if (constant_gain(op) or 1) > MOST_GAIN:
            return False
        factors = [each for each in op.operands if each is not value] if name_of(op) in ("div", "mul") else []
        scales = self._makers(part for each in factors for part in self.flow.made_from(each, self._makes_a_scale))
        poles = [operand for each in (op, *scales) for operand in singular_operands(each)]
        return all(map(self._has_epsilon, poles))

    def _makes_a_scale(self, op: Op) -> bool:
        return only_moves(op) or (name_of(op) in ("convert_element_type", "mul") and op.results[0] in self.small)

    def _has_epsilon(self, value: Value) -> bool:
        """Returns whether a value is a count, or a sum with a fair constant, or the square root of one."""
        parts = self.flow.made_from(value, lambda op: _keeps_number(op) or name_of(op) == "sqrt")
        makers = [op for op in self._makers(parts) if not (_keeps_number(op) or name_of(op) == "sqrt")]
        return not parts or (bool(makers) and all(map(self._adds_epsilon, makers)))

    def _adds_epsilon(self, op: Op) -> bool:
        scalars = (self._uncast(each).constant for each in op.operands if not each.rank)
        return name_of(op) == "add" and any(abs(complex(each)) >= LEAST_EPSILON for each in scalars if each is not None)

    def _uncast(self, value: Value) -> Value:
        """Returns a value as it was before a cast, which a Python number gets as the argument of a `jax.jit`."""
        op = self.flow.producers.get(value)
        return op.operands[0] if op and name_of(op) == "convert_element_type" and value.dtype.itemsize > 2 else value

    def _keeps_sum(self, op: Op) -> bool:
        """Returns whether an operation moves a sum, changes its precision, or adds a tile's part of it to a carry."""
        accumulates = name_of(op) == "add" and op.operands[0] in self.flow.updates
        return accumulates or only_moves(op) or name_of(op) in ("convert_element_type", ROUND_TERMS)

    def _makers(self, values: Iterable[Value]) -> list[Op]:
        return list(filter(None, map(self.flow.producers.get, values)))

    def _is_never_magnified(self, values: list[Value]) -> bool:
        """Tests each use of some values and of what follows from them, as far as a dense matmul or a derivative."""
        seen, waiting = set[Value](), list(values)
        while waiting:
            if (value := waiting.pop()) in seen or value in self._spared or not is_float(value):
                continue
            seen.add(value)
            for user in self.flow.users[value]:
                if isinstance(user, Value):
                    waiting.append(user)
                elif not (self.is_derivative(user) or self.is_dense_matmul(user)):
                    if not self._spares_a_difference(user, value):
                        return False
                    waiting += user.results
        self._spared |= seen
        return True


def _is_only_backward(op: Op) -> bool:
    return op.source.is_backward and not op.source.is_recomputed


def _nonlinear_operands(op: Op) -> list[Value]:
    is_curved = name_of(op) == "square" or (is_elementwise(op) and arithmetic_of(op) is Arithmetic.ROUNDED)
    if name_of(op) == "div":
        return op.operands[1:]
    return op.operands if name_of(op) in _EXTREMES or (is_curved and name_of(op) != ROUND_TERMS) else []


def _is_never_negative(op: Op) -> bool:
    if name_of(op) == "integer_pow":
        return int(op.params["y"]) % 2 == 0
    return name_of(op) in _NEVER_NEGATIVE or (name_of(op) == "mul" and op.operands[0] is op.operands[1])


def _keeps_number(op: Op) -> bool:
    return only_moves(op) or name_of(op) == "convert_element_type"

"""Proves that each matmul at the end of an extent is a multiple of one of attention's four results.

With P the softmax of the scores, M the masks that replace scores, and G = dout . v:

    out = sum over keys of P v             dq = scale * sum over keys of dS k        where dS = M P (G - sum(P G))
    dv = sum over queries of P dout        dk = scale * sum over queries of dS q

A sink has no value, but adds to the softmax's total. Its gradient in each row is minus its weight times sum(P G).
Any of them may be missing, as after a `stop_gradient` on an operand, but no matmul may be left over.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.algebra import Biasing, Exponential, Formula, Masking, OfRow, Product, Total
from meshcut.passes.attention.extent import Extent, layout_of_rows
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import (
    BATCH,
    FEATURE,
    KEY,
    QUERY,
    Digit,
    Layout,
    MatmulDims,
    NotAttention,
    View,
    after_move,
    cut,
    digits_of,
    has_axis,
    is_float_cast,
    keeps_numbers,
    of_operand,
    overlaps,
    view_of,
    whole,
)
from meshcut.passes.attention.reading import Reader, constant_factor
from meshcut.passes.attention.sampling import Indices, Sampler


@dataclass(frozen=True)
class Result:
    """An array of the graph that is `factor` times one of the results of attention."""

    name: str
    """One of "out", "dq", "dk", "dv" and "dsink"."""
    matmul: Op
    """The operation that makes it or, for "dsink", that sums it over the rows."""
    value: Value
    layout: Layout
    factor: float
    scores: Exponential
    inputs: dict[str, View]
    """Those of "q", "k", "v" and "dout" that it reads besides the scores, or "q2" or "k2" of a second product."""
    dtype: np.dtype
    """The narrowest type that it has had."""
    sink: Biasing | None

    @property
    def is_of_second(self) -> bool:
        """Whether it is a gradient of the second product's queries or keys."""
        return not self.inputs.keys().isdisjoint(("q2", "k2"))

    @property
    def is_scaled(self) -> bool:
        return not math.isclose(self.factor, 1, rel_tol=1e-7)


class Axes(NamedTuple):
    """The digits of each dimension of the fused operation."""

    batch: Layout
    heads: tuple[Digit, ...]
    group: tuple[Digit, ...]
    queries: Digit
    keys: Digit

    @property
    def scores(self) -> Layout:
        return (*self.batch, self.heads, self.group, (self.queries,), (self.keys,))

    def of(self, name: str, features: int) -> Layout:
        """Returns the layout of an operand or a result."""
        if name in ("k", "v", "dk", "dv"):
            return (*self.batch, (self.keys,), self.heads, *whole(FEATURE, [features]))
        return (*self.batch, (self.queries,), self.heads, self.group, *whole(FEATURE, [features]))


class Match(NamedTuple):
    """One attention, with or without its backward pass."""

    extent: Extent
    results: list[Result]
    inputs: dict[str, View]
    axes: Axes
    zeroes_empty_rows: bool
    takes_logarithm: bool
    """Whether its softmax subtracts the logarithm of the total."""
    arrays: list[tuple[Value, Layout]]
    """The arrays from which the results follow."""
    of_sink: list[Result]
    """The terms of the sink's gradient."""

    @property
    def widths(self) -> tuple[int, ...]:
        """The features that the scores' one or two products sum over."""
        seed = self.extent.seed
        first = math.prod(seed.operands[0].shape[dim] for dim in MatmulDims.of(seed, 0).summed)
        return (
            (first, max(width_of(self.inputs[name].layout) for name in ("q2", "k2")))
            if "q2" in self.inputs
            else (first,)
        )


def match(index: Index, extent: Extent) -> Match:
    """Returns what an extent's matmuls compute. Raises NotAttention if any is no result of the same attention."""
    if extent.escapes:
        user = extent.escapes[0]
        place = f'read by the "{user.name}" at {user.source}' if user else "needed for another result"
        raise NotAttention(f"its scores or weights are also {place}")
    reader = Reader(index, extent)
    results = [_result(index, reader, extent, op, side) for op, side in readers_of(index, extent)]
    if not results or not (results[0].name == "out" or results[0].matmul.source.is_backward):
        raise NotAttention("its softmax is not over the keys")
    scores = results[0].scores
    inputs = {"q": scores.product.by_query, "k": scores.product.by_key}
    inputs |= {"q2": scores.second.by_query, "k2": scores.second.by_key} if scores.second else {}
    for each in results:
        if (each.scores, each.sink) != (scores, results[0].sink) or any(
            inputs.setdefault(name, view) != view for name, view in each.inputs.items()
        ):
            raise NotAttention(f"the matmul at {each.matmul.source} applies its weights to further arrays")
    of_sink = [_of_sink(index, reader, extent, op, results[0], inputs) for op in extent.sums_of_rows]
    if any(view.value in extent.values for view in inputs.values()):
        raise NotAttention("its values depend on its own scores")
    if len({width_of(each.layout) for each in results if each.name in ("out", "dv")}) > 1:
        raise NotAttention("its weights mix arrays of different widths, as they do for a batch of gradients")

    # The gradient of repeated keys is summed over the repeats, which the fused operation does by itself.
    shared = [inputs[name] for name in ("k", "k2", "v") if name in inputs]
    for follows_sums in (True, False):
        ends = [_followed(index, each, shared if follows_sums else None) for each in results]
        if axes := _axes(extent, ends, inputs["q"], shared):
            zeroes, arrays = _zeroes_empty_rows(index, extent, results), [*extent.layouts.items(), *reader.arrays]
            return Match(extent, ends, inputs, axes, zeroes, reader.takes_logarithm, arrays, of_sink)
    raise NotAttention("its keys and its values are not shared by the same queries")


def width_of(layout: Layout) -> int:
    """Returns the number of features in an array."""
    return math.prod(digit.size for digit in digits_of(layout) if digit.axis == FEATURE)


def readers_of(index: Index, extent: Extent) -> list[tuple[Op, int]]:
    """Returns each matmul that reads an array with one element for each score, and that operand's position."""
    return [(op, side) for op in extent.ends for side in (0, 1) if index.origin(op.operands[side]) in extent.layouts]


def _result(index: Index, reader: Reader, extent: Extent, matmul: Op, side: int) -> Result:
    weights, array = matmul.operands[side], matmul.operands[1 - side]
    layout, theirs = extent.layouts[index.origin(weights)], MatmulDims.of(matmul, 1 - side)
    batch, summed, free = (tuple(layout[dim] for dim in dims) for dims in MatmulDims.of(matmul, side))
    features = whole(FEATURE, [array.shape[dim] for dim in theirs.free])
    scale, others = reader.factors(array, theirs.layout(batch, summed, features))
    made = (*batch, *features, *free) if side else (*batch, *free, *features)

    sums_keys = has_axis(summed, KEY)
    if sums_keys and (has_axis(made, KEY) or any(digit.axis != KEY for digit in digits_of(summed))):
        raise NotAttention(f"the matmul at {matmul.source} does not sum over just the keys, or just the queries")
    if len(others) != 1:
        raise NotAttention("its values depend on its own scores")
    formula, value = reader.read(weights, layout) * scale, matmul.results[0]
    if sums_keys:
        reader.mixtures[view_of(index, value, made)] = formula, others[0]
    for op in extent.normalizations.get(matmul, ()):
        if op.name in ("div", "mul"):
            total = op.operands[index.origin(op.operands[0]) is value]
            row = reader.read(total, of_operand(total, made))
            formula *= Formula() if not (sums_keys and row.is_positive) else row.power(1 if op.name == "mul" else -1)
        elif (moved := made if keeps_numbers(op) else after_move(op, made)) is None:
            raise NotAttention("its arrays are reshaped in ways that do not line up")
        else:
            made = moved
        value = op.results[0]
        reader.mixtures[view_of(index, value, made)] = formula, others[0]
    scores, sink, gradient, factor = _recognised(formula, matmul)
    name, operand = [[("dv", "dout"), ("out", "v")], [("dk", "q"), ("dq", "k")]][gradient is not None][sums_keys]
    if gradient and scores.second and others[0] == (scores.second.by_key if sums_keys else scores.second.by_query):
        operand += "2"
    inputs = {operand: others[0]} | ({"dout": gradient.by_query, "v": gradient.by_key} if gradient else {})
    return Result(name, matmul, value, made, factor, scores, inputs, value.dtype, sink)


def _of_sink(index: Index, reader: Reader, extent: Extent, op: Op, first: Result, inputs: dict[str, View]) -> Result:
    """Proves that what a sum over the rows adds up is a multiple of the sink's gradient, which may be zero."""
    value = index.origin(op.operands[0])
    if first.sink and {"dout", "v"} <= inputs.keys() and (layout := layout_of_rows(index, extent, value)) is not None:
        total, formula = Total(first.scores, first.sink), reader.read(value, layout)
        mean = Formula.of(first.scores, Product(inputs["dout"], inputs["v"])).summed_over_keys()
        factor = formula.ratio_to(Formula() - total.of_sink * mean * total.formula.power(-2)) if formula.terms else 0.0
        if factor is not None:
            return replace(first, name="dsink", matmul=op, value=value, layout=layout, factor=factor)
    raise NotAttention(f'its scores or weights are also read by the "{op.name}" at {op.source}')


def _recognised(formula: Formula, matmul: Op) -> tuple[Exponential, Biasing | None, Product | None, float]:
    """Reads a formula as a multiple of the weights, or of the scores' gradient. Only the latter has a product, G."""
    exponentials = [atom for atom in formula.atoms if isinstance(atom, Exponential)]
    products = [atom for atom in formula.atoms if isinstance(atom, Product)]
    if len(exponentials) == 1:
        (scores,) = exponentials
        sink = next((x.of.sink for x in formula.atoms if isinstance(x, OfRow) and isinstance(x.of, Total)), None)
        total = Total(scores, sink).formula if sink else Formula.of(scores).summed_over_keys()
        weights = Formula.of(scores) * total.power(-1)
        masks = [step.test for step in scores.steps if isinstance(step, Masking)]
        if factor := formula.ratio_to(weights):
            return scores, sink, None, factor
        if len(products) == 1:
            centred = Formula.of(*products) - (weights * Formula.of(*products)).summed_over_keys()
            if factor := formula.ratio_to(Formula.of(*masks) * scores.slope * weights * centred):
                return scores, sink, products[0], factor
        further = formula.atoms - weights.atoms
        if not products and further and weights.atoms < formula.atoms:
            raise NotAttention("it drops or scales its weights after the softmax, as dropout does")
    if matmul.source.is_backward and not matmul.source.is_recomputed:
        raise NotAttention("its backward pass is not the plain gradient of its forward pass")
    raise NotAttention("its weights are not exactly a softmax over the keys")


def _followed(index: Index, result: Result, shared: list[View] | None) -> Result:
    """Follows a result through the casts that are its only use, and through sums over digits that `shared` lack."""
    ahead = result
    while len(users := index.users(ahead.value)) == 1 and (op := users[0]) and ahead.value in op.operands:
        if (moved := after_move(op, ahead.layout)) is not None:
            ahead = replace(ahead, value=op.results[0], layout=moved)
        elif number := constant_factor(index, op, op.operands.index(ahead.value)):
            ahead = replace(ahead, value=op.results[0], factor=ahead.factor * number)
        elif is_float_cast(op) and op.results[0].dtype.itemsize == 2 < ahead.value.dtype.itemsize:
            result = ahead = replace(ahead, value=op.results[0], dtype=op.results[0].dtype)
        elif is_float_cast(op) and op.results[0].dtype == np.float32:
            ahead = replace(ahead, value=op.results[0])
        elif op.name == "reduce_sum" and shared and result.name in ("dk", "dv"):
            summed = digits_of(ahead.layout[dim] for dim in op.params["axes"])
            if any(each.axis not in (BATCH, QUERY) or view.has(each) for each in summed for view in shared):
                break
            kept = tuple(digits for dim, digits in enumerate(ahead.layout) if dim not in op.params["axes"])
            result = ahead = replace(ahead, value=op.results[0], layout=kept)
        else:
            break
    return result


def _axes(extent: Extent, results: list[Result], q: View, shared: list[View]) -> Axes | None:
    """Divides the scores' digits among the operation's dimensions, unless the gradients are summed in other ways."""
    outer = digits_of(dim for each in (q, *shared) for dim in each.layout)
    inner = digits_of(dim for layout in set(extent.layouts.values()) for dim in layout)
    scores = digits_of(extent.layouts[extent.seed.results[0]])
    digits = cut((each for each in scores if each.axis != KEY), [*inner, *(x for x in outer if x.axis == BATCH)])
    keys = Digit(KEY, 1, math.prod(each.size for each in scores if each.axis == KEY))

    own = [digit for digit in digits if not any(view.has(digit) for view in shared)]
    summable = own if results[0].scores.second else digits  # All heads may share the keys of just one product.
    sums = {tuple(x for x in summable if not overlaps(each.layout, x)) for each in results if each.name in ("dk", "dv")}
    if len(sums) > 1 or not all(set(each) <= set(own) for each in sums):
        return None
    own = list(sums.pop()) if sums else own
    if keys.size == 1 or not has_axis([own], QUERY):
        return None
    queries = max((x for x in reversed(own) if x.axis == QUERY), key=lambda x: (x.size == keys.size, x.size))

    def place_in_q(digit: Digit) -> int:
        return next((at for at, each in enumerate(digits_of(q.layout)) if overlaps(((each,),), digit)), -1)

    batch = sorted((digit for digit in digits if digit not in own), key=place_in_q)
    has_heads = len(batch) > 1 or (batch and place_in_q(batch[0]) > place_in_q(queries))
    heads = (batch.pop(),) if has_heads else ()
    return Axes(tuple((digit,) for digit in batch), heads, tuple(x for x in own if x != queries), queries, keys)


class _EmptyRow(Sampler):
    """The code as written, on a row whose scores are all minus infinity and whose masks allow nothing."""

    def __init__(self, index: Index, fixed: dict[Hashable, np.ndarray]):
        super().__init__(index)
        self._fixed = fixed

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        return self._fixed.get(self.index.identity(value))

    def other(self, value: Value, at: Indices) -> np.ndarray:
        return np.zeros((), value.dtype)

    def positions(self, size: int) -> np.ndarray:
        return np.zeros(1, int)


def _zeroes_empty_rows(index: Index, extent: Extent, results: list[Result]) -> bool:
    """Guesses whether such a row gets weights of zero and not NaN. The check tries the other ways to be empty."""
    result = min(results, key=lambda each: each.name not in ("out", "dv"))
    if result.sink:
        return False
    fixed = {view.identity: np.zeros(()) for each in results for view in each.inputs.values()}
    for step in result.scores.steps:
        if isinstance(step, Masking):
            fixed[step.test.view.identity] = np.asarray(step.test.holds == math.isfinite(step.fill))
        else:
            fixed[step.view.identity] = np.zeros(())
    capping = (op for op in map(index.producer, extent.layouts) if op and op.name == "tanh")
    fixed[index.identity(next(capping, extent.seed).results[0])] = np.asarray(-np.inf * result.scores.scale)
    return bool(_EmptyRow(index, fixed).elements(result.value, [np.zeros((), int)] * result.value.rank) == 0)

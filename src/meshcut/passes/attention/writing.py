"""Adds the fused operations for a match to the graph, with the code that arranges their operands and results."""

import contextlib
import math
from collections.abc import Callable, Hashable, Sequence
from functools import reduce
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Region, Source, Value
from meshcut.ir.build import constant
from meshcut.ir.graph import Renaming
from meshcut.passes.attention.algebra import Test
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import (
    FEATURE,
    Layout,
    NotAttention,
    View,
    after_move,
    cut,
    digits_of,
    overlaps,
)
from meshcut.passes.attention.masks import Masks, is_low
from meshcut.passes.attention.matching import Axes, Match, Result
from meshcut.passes.attention.ranges import Between
from meshcut.passes.attention.sampling import EvenSampler, Unknown
from meshcut.passes.base import shared_table
from meshcut.passes.tracing import instantiate, trace
from meshcut.rules.attention.operation import DTYPES, Band, Extras, Form, Range, attention_backward_p, attention_p

Array = jax.Array

_COARSE_PRECISIONS = (
    None,
    (lax.Precision.DEFAULT,) * 2,
    lax.DotAlgorithmPreset.BF16_BF16_F32,
    lax.DotAlgorithmPreset.F16_F16_F32,
)
"""These ask for no more than a device's default for float32 gives."""


def write(index: Index, found: Match, masks_of: Callable[[Result], Masks]) -> tuple[Op, Renaming]:
    """Returns the new forward operation, and the value that is to replace each of the match's results."""
    seed, dtype = found.extent.seed, _dtype_of(found)
    if _widens_a_sum(index, found):
        dtype = np.dtype(np.float32)
    first, gradients = found.results[0], [each for each in found.results if each.name != "out"]
    regions = {index.home[each.value] for each in (*gradients, *found.of_sink)}
    if (first.name == "out" and index.home[first.value] is not index.home[seed.results[0]]) or len(regions) > 1:
        raise NotAttention("its matmuls lie in different loops")
    zero = constant(np.zeros((), dtype))  # A recomputation that serves only `dv` reads no values.
    inputs = {"v": View(zero, (), zero)} | found.inputs

    ahead = _Writer(index, found, index.home[first.value], seed.source, dtype)
    form, extras = ahead.extras(masks_of(first), [x for x in found.results if x.name in ("out", "dv")])
    out, *statistics = ahead.call(_forward, form, *(ahead.operand(name, inputs) for name in "qkv"), *extras)
    made = {"out": out}
    if gradients:
        behind = _Writer(index, found, regions.pop(), gradients[-1].matmul.source, dtype)
        inputs |= {name: view for each in gradients for name, view in each.inputs.items()}
        inputs["out"] = _saved_out(index, first, dtype) or View(out, ahead.layout("out"), out)
        q, k, v, saved, dout = (behind.operand(name, inputs) for name in ("q", "k", "v", "out", "dout"))
        form, extras = behind.extras(masks_of(gradients[-1]), gradients)
        results = behind.call(_backward, form, q, k, v, saved, *statistics, dout, *extras)
        made.update(zip(("dq", "dk", "dv"), results[:3], strict=True))
        if found.of_sink:
            (made["dsink"],) = behind.call(_of_sink, None, behind.sink(), *statistics, results[3])
    renaming = {}
    for each in (*found.results, *found.of_sink):
        writer = _Writer(index, found, index.home[each.value], each.matmul.source, dtype)
        renaming[each.value] = writer.result(each, made[each.name])
    forward = index.producer(out)
    assert forward
    return forward, renaming


def _dtype_of(found: Match) -> Any:
    """Returns the type of the operands. It is narrow only if every input is, and every result is rounded to it."""
    inputs = [view.dtype for view in found.inputs.values()]
    inside = [value.dtype for value in found.extent.layouts]
    wide = [dtype for dtype in (*inputs, *(each.dtype for each in found.results)) if dtype.itemsize > 4]
    if other := next((dtype for dtype in (*inside, *wide) if dtype.name not in DTYPES), None):
        raise NotAttention(f"it computes in {other}")
    if min(dtype.itemsize for dtype in inside) < min(dtype.itemsize for dtype in inputs):
        raise NotAttention("it rounds its scores or weights to a narrower type than any of its operands")
    dtypes = {*inputs, *(each.dtype for each in found.results)}
    is_scaled = any(each.is_scaled for each in found.results)  # Rounding before that could lose it altogether.
    return inputs[0] if len(dtypes) == 1 and not is_scaled and inputs[0].name in DTYPES else np.dtype(np.float32)


def _multiplied_types(matmul: Op) -> list[Any]:
    """Returns the types to which a matmul's operands are rounded."""
    is_narrowed = matmul.params["precision"] is lax.DotAlgorithmPreset.BF16_BF16_F32
    return [np.dtype(jnp.bfloat16) if is_narrowed else operand.dtype for operand in matmul.operands]


def _widens_a_sum(index: Index, found: Match) -> bool:
    """Returns whether float32 scores are made from a narrow sum, as of keys and their bias.

    XLA may leave that sum unrounded, so storing it in its own type would be less exact than the code.
    """
    makers = filter(None, (index.producer(found.inputs[name].value) for name in "qk"))
    is_wide = all(each.dtype == np.float32 for each in found.extent.seed.operands)
    return is_wide and any(op.name in ("add", "sub") for op in makers)


def _saved_out(index: Index, result: Result, dtype: Any) -> View | None:
    """Returns the form of `out` that the backward pass reads already, so that it need not be kept a second time."""
    forms = [(result.value, result.layout)] if (result.name, result.factor) == ("out", 1) else []
    for value, layout in forms if result.value.dtype == dtype else ():
        for op in filter(None, index.users(value)):
            if op.source.is_backward:
                return View(value, layout, value)
            if (moved := after_move(op, layout)) is not None:
                forms.append((op.results[0], moved))
    return None


class _Writer:
    """Writes operations into one region."""

    def __init__(self, index: Index, found: Match, region: Region, source: Source, dtype: Any):
        self._index, self._found, self._region, self._source, self._dtype = index, found, region, source, dtype

    def call(self, function: Callable[..., Any], option: Hashable, *operands: Value) -> list[Value]:
        """Adds the code of `function(option, *operands)`, which is traced once for all layers."""
        traces, types = shared_table("attention"), tuple(operand.type for operand in operands)
        if (function, option, types) not in traces:
            traces[function, option, types] = trace(lambda *arrays: function(option, *arrays), types)
        ops: list[Op] = []
        names = [self._index.name_in(self._region, operand) for operand in operands]
        results = instantiate(traces[function, option, types], names, self._source, ops, origin=object())
        self._index.add(self._region, ops)
        return results

    def layout(self, name: str, is_second: bool = False) -> Layout:
        """Returns the layout of one of the fused operation's operands or results, or of one product's part of it."""
        if name == "dsink":
            return (*self._found.axes.scores[:-1], ())
        if name in ("q", "k", "dq", "dk"):
            return self._found.axes.of(name, self._found.widths[is_second])
        layouts = [view.layout for each, view in self._found.inputs.items() if each in ("v", "dout")]
        layouts += [each.layout for each in self._found.results if each.name in ("out", "dv")]
        ends = (x.stride * x.size for layout in layouts for x in digits_of(layout) if x.axis == FEATURE)
        return self._found.axes.of(name, max(ends, default=1))

    def operand(self, name: str, inputs: dict[str, View]) -> Value:
        """Returns an input as the fused operation takes it. The features of two products are joined."""
        parts: list[Value] = []
        for view in filter(None, (inputs[name], inputs.get(f"{name}2"))):
            (rounded,) = self.call(_arranged, (view.layout, view.layout, view.dtype), view.value)
            parts += self.call(_arranged, (view.layout, self.layout(name, bool(parts)), self._dtype), rounded)
        return self.call(_joined, None, *parts)[0] if parts[1:] else parts[0]

    def result(self, result: Result, made: Value) -> Value:
        """Returns what the fused operation has made in the form that the graph had it in."""
        layout, widths = self.layout(result.name, result.is_of_second), self._found.widths
        if result.name in ("dq", "dk") and widths[1:]:
            start = widths[0] * result.is_of_second
            digits = tuple((each,) for each in cut(digits_of(layout[:-1]), digits_of(result.layout)))
            summed = tuple(at for at, (digit,) in enumerate(digits) if not overlaps(result.layout, digit))
            sizes = tuple(digit.size for (digit,) in digits)
            (made,) = self.call(_part, (start, start + widths[result.is_of_second], sizes, summed), made)
            layout = (*(dim for at, dim in enumerate(digits) if at not in summed), layout[-1])
        if result.is_scaled:
            (made,) = self.call(_sum, ((result.factor,), np.float32), made)
        return self.call(_arranged, (layout, result.layout, result.value.dtype), made)[0]

    def extras(self, masks: Masks, results: list[Result]) -> tuple[Form, list[Value]]:
        """Returns the form of the operation for some results, and the operands that bias and mask its scores."""
        axes, bias, mask = self._found.axes, None, None
        if added := masks.bias:
            (bias,) = self.call(_bias, (added.factor, added.coarseness), self._beside_scores(added.view, np.float32))
        if masks.tests:
            (mask,) = self.call(_all_hold, None, *(self._any_holds([each, *each.unless]) for each in masks.tests))
        ranges = list(map(self._range, masks.ranges))
        if band := masks.form.band:
            ranges.insert(0, _band(band, axes))
        matmuls = [self._found.extent.seed, *(each.matmul for each in self._found.results)]
        is_precise = any(op.params["precision"] not in _COARSE_PRECISIONS for op in matmuls)
        types = {self._dtype, *(dtype for each in results for dtype in _multiplied_types(each.matmul))}
        form = masks.form._replace(
            zeroes_empty_rows=self._found.zeroes_empty_rows,
            rounds_weights=types == {np.dtype(jnp.bfloat16)},
            precision=lax.Precision.HIGHEST if is_precise else None,
            is_coarse=self._found.extent.seed.source.is_flash,
            has_sink=self._found.results[0].sink is not None,
        )
        extras = Extras(bias, mask, ranges, self.sink() if form.has_sink else None)
        if mask or len(ranges) > bool(band):
            form = form._replace(density=min(form.density, self._visible_share(extras, bool(band))))
        return form, extras.flat()

    def sink(self) -> Value:
        """Returns the sink as the fused operation takes it."""
        sink = self._found.results[0].sink
        assert sink
        return self.call(_sum, ((sink.factor,), np.float32), self._beside_scores(sink.view, np.float32))[0]

    def _visible_share(self, extras: Extras[Value], has_band: bool) -> float:
        """Measures the share of the scores that the known masks allow, or returns 1 if only the band is known."""
        shape = [math.prod(digit.size for digit in dim) for dim in self._found.axes.scores]
        sampler = EvenSampler(self._index, self._index.trips(self._found.extent.seed), shape)
        known = []
        for parts in (*extras.ranges, *([(extras.mask,)] if extras.mask else [])):
            with contextlib.suppress(Unknown):
                first, *others = (sampler.elements(each, sampler.places) for each in parts)
                known.append((first <= others[1]) & (others[1] <= others[0]) if others else first)
        return max(float(reduce(np.logical_and, known).mean()), 1 / shape[-1]) if len(known) > has_band else 1.0

    def _any_holds(self, tests: Sequence[Test]) -> Value:
        arrays = (self._beside_scores(each.view, np.bool_) for each in tests)
        return self.call(_any_holds, tuple(each.holds for each in tests), *arrays)[0]

    def _beside_scores(self, view: View, dtype: Any) -> Value:
        """Lays out an array so that it broadcasts against the scores."""
        layout = tuple(dim if any(map(view.has, dim)) else () for dim in self._found.axes.scores)
        return self.call(_arranged, (view.layout, layout, dtype), view.value)[0]

    def _range(self, between: Between) -> Range[Value]:
        def number(value: float) -> Value:
            clipped = np.clip(value, np.iinfo(np.int32).min, np.iinfo(np.int32).max)
            return constant(np.full((1,) * len(self._found.axes.scores), clipped, np.int32))

        position = self._beside_scores(between.position, np.int32) if between.position else number(0)
        low, high = number(between.lowest), number(between.highest)
        if between.base:
            limits = tuple(sign for sign, _ in between.base), between.lowest, between.highest
            low, high = self.call(_bounds, limits, *(self._beside_scores(x, np.int32) for _, x in between.base))
        if between.unless:
            low, high = self.call(_opened, None, self._any_holds(between.unless), low, high)
        return Range(low, high, position)


def _bounds(limits: tuple[tuple[int, ...], float, float], *arrays: Array) -> tuple[Array, Array]:
    """Adds each of two limits to a sum of arrays. A bound beyond int32 allows every position, or none."""
    (signs, lowest, highest), least, most = limits, np.int32(-(2**31)), np.int32(2**31 - 1)
    wrapped, rough = (_sum((signs, dtype), *arrays) for dtype in (np.int32, np.float32))

    def bound(limit: float) -> tuple[Array, Array, Array]:
        total = wrapped + np.int32(limit if math.isfinite(limit) else 0)
        lost = rough + np.float32(limit) - total.astype(np.float32)
        return total, lost < -(2.0**30), lost > 2.0**30

    (low, is_open_below, is_too_high), (high, is_too_low, is_open_above) = bound(lowest), bound(highest)
    is_empty = is_too_high | is_too_low
    low, high = jnp.where(is_open_below, least, low), jnp.where(is_open_above, most, high)
    return jnp.where(is_empty, most, low), jnp.where(is_empty, least, high)


def _joined(_: None, *arrays: Array) -> Array:
    return jnp.concatenate(arrays, -1)


def _part(which: tuple[int, int, tuple[int, ...], tuple[int, ...]], gradient: Array) -> Array:
    """Returns some of a gradient's features, summed over the heads that share them."""
    start, end, sizes, summed = which
    part = lax.slice_in_dim(gradient, start, end, axis=-1).reshape(*sizes, -1)
    return part.astype(np.float32).sum(summed) if summed else part


def _opened(_: None, is_open: Array, low: Array, high: Array) -> tuple[Array, Array]:
    return jnp.where(is_open, np.int32(-(2**31)), low), jnp.where(is_open, np.int32(2**31 - 1), high)


def _of_sink(_: None, sink: Array, shift: Array, total: Array, mean: Array) -> Array:
    return -jnp.exp(sink - shift[..., None]) * (mean / total)[..., None]


def _forward(form: Form, *operands: Array) -> Any:
    return attention_p.bind(*operands, form=form)


def _backward(form: Form, *operands: Array) -> Any:
    return attention_backward_p.bind(*operands, form=form, out_dtype=operands[0].dtype)


def _arranged(change: tuple[Layout, Layout, Any], array: Array) -> Array:
    """Moves an array from one layout to another, repeats it along the digits that it lacks, and converts it."""
    old, new, dtype = change
    ours, wanted = cut(digits_of(old), digits_of(new)), cut(digits_of(new), digits_of(old))
    array = lax.convert_element_type(array, dtype)
    if ours != wanted:
        kept = [at for at, digit in enumerate(wanted) if overlaps(old, digit)]
        array = lax.reshape(array, [digit.size for digit in ours])
        array = lax.transpose(array, [ours.index(wanted[at]) for at in kept])
        if len(kept) < len(wanted):
            array = lax.broadcast_in_dim(array, [digit.size for digit in wanted], kept)
    return lax.reshape(array, [math.prod(digit.size for digit in dim) for dim in new])


def _sum(weighting: tuple[tuple[float, ...], Any], *arrays: Array) -> Array:
    factors, dtype = weighting
    pairs = zip(factors, (array.astype(dtype) for array in arrays), strict=True)
    return reduce(jnp.add, (array if factor == 1 else array * dtype(factor) for factor, array in pairs))


def _bias(weighting: tuple[float, float], array: Array) -> Array:
    factor, coarseness = weighting
    bias = _sum(((factor,), np.float32), array)
    return jnp.where(is_low(bias), bias * np.float32(coarseness), bias) if coarseness > 1 else bias


def _all_hold(_: None, *arrays: Array) -> Array:
    return reduce(jnp.logical_and, arrays)


def _any_holds(wanted: tuple[bool, ...], *arrays: Array) -> Array:
    return reduce(jnp.logical_or, (array if holds else ~array for holds, array in zip(wanted, arrays, strict=True)))


def _band(band: Band, axes: Axes) -> Range[Value]:
    """Returns a band's range as constants, which all layers share and no later pass takes for work."""
    known, rank = shared_table("bands"), len(axes.scores)
    if (key := (band, rank, axes.queries.size, axes.keys.size)) not in known:
        rows = np.arange(axes.queries.size, dtype=np.int32).reshape(*[1] * (rank - 2), -1, 1)
        columns = np.arange(axes.keys.size, dtype=np.int32).reshape(*[1] * (rank - 1), -1)
        known[key] = [constant(each) for each in (rows + band.lowest, rows + band.highest, columns)]
    return Range(*known[key])

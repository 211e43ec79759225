"""Says for each of JAX's primitives whether its results agree, and what their padding holds (twins.py).

A rule takes the equation of each recording, the axes of the result, and the operands. It may raise NotProved.
"""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from jax.lax import GatherScatterMode

from meshcut.frontend.torch.padding import bounds
from meshcut.frontend.torch.padding.bounds import NAN, ZERO, Bounds, hull
from meshcut.frontend.torch.padding.twins import REAL, Axis, Region, Twins, lined_up, require, subsets

Names = Sequence[Hashable]


class Pair(NamedTuple):
    """Two equations with one primitive, and the axes of one of their results."""

    own: Any
    padded: Any
    axes: tuple[Axis, ...]


RULES: dict[str, Callable[..., Twins]] = {}
SIZES = frozenset({"shape", "new_sizes", "limit_indices", "slice_sizes", "update_jaxpr"})
"""The two equations may differ in these parameters, if the primitive has a rule. The last is always a sum's."""
_ELEMENTWISE = """abs acos add add_any and asin atan atan2 cbrt ceil clamp convert_element_type copy cos cosh div eq erf
    erf_inv erfc exp exp2 expm1 floor ge gt integer_pow is_finite le log log1p logistic lt max min mul ne neg not or pow
    reduce_precision rem round rsqrt select_n sign sin sinh sqrt square stop_gradient sub tan tanh xor"""


def _rule(names: str) -> Callable[[Callable[..., Twins]], Callable[..., Twins]]:
    def register(function: Callable[..., Twins]) -> Callable[..., Twins]:
        RULES.update(dict.fromkeys(names.split(), function))
        return function

    return register


def _mapped(axes: Sequence[Axis], operands: Sequence[tuple[Twins, Names]], element: Callable[..., Bounds]) -> Twins:
    """Returns a result each of whose elements comes from those of the operands that lie in the same place."""
    found = lined_up(axes, operands)
    require(not any(axis.is_stretched for name, axis in found.items() if name not in range(len(axes))))
    return Twins.of(
        (found[at] for at in range(len(axes))),
        all(x.agree for x, _ in operands),
        element(*(x.own for x, _ in operands)),
        lambda region: element(*(x.at(region, names) for x, names in operands)),
    )


def _reduced(
    axes: Sequence[Axis],
    operands: Sequence[tuple[Twins, Names]],
    term: Callable[..., Bounds],
    combined: Callable[[Any], Bounds] = bounds.total,
    is_neutral: Callable[[Bounds, Bounds], bool] = lambda padding, real: padding == ZERO,
) -> Twins:
    """Returns a result that combines terms along the axes that it lacks. Those in the padding must be neutral."""
    found = lined_up(axes, operands)
    parts = subsets(name for name, axis in found.items() if axis.is_stretched and name not in range(len(axes)))

    def terms(region: Region) -> list[Bounds]:
        return [term(*(x.at(region | part, names) for x, names in operands)) for part in parts]

    real, *padding = terms(REAL)
    agree = all(x.agree for x, _ in operands) and all(is_neutral(each, real) for each in padding)
    own = combined([term(*(x.own for x, _ in operands))])
    return Twins.of((found[at] for at in range(len(axes))), agree, own, lambda region: combined(terms(region)))


def _in_place(x: Twins) -> tuple[Twins, Names]:
    return x, range(len(x.axes))


def _without(x: Twins, dropped: Sequence[int]) -> tuple[Twins, Names]:
    """Names an operand's axes for a result that lacks some."""
    kept = [at for at in range(len(x.axes)) if at not in dropped]
    return x, [kept.index(at) if at in kept else f"dropped {at}" for at in range(len(x.axes))]


@_rule(_ELEMENTWISE)
def _elementwise(pair: Pair, *operands: Twins) -> Twins:
    result = _mapped(pair.axes, [*map(_in_place, operands)], lambda *x: bounds.of_elementwise(pair.own, x))
    which, result = operands[0], replace(result, repeats=all(x.repeats or not x.axes for x in operands))
    if pair.own.primitive.name == "select_n" and which.agree and which.own in (ZERO, bounds.ONE):
        return replace(result, agree=operands[1 + int(which.own.low)].agree)  # As when an index is not negative.
    return result


@_rule("broadcast_in_dim")
def _broadcast(pair: Pair, x: Twins) -> Twins:
    return _mapped(pair.axes, [(x, pair.own.params["broadcast_dimensions"])], lambda each: each)


@_rule("transpose")
def _transpose(pair: Pair, x: Twins) -> Twins:
    order = list(pair.own.params["permutation"])
    return _mapped(pair.axes, [(x, [order.index(at) for at in range(len(order))])], lambda each: each)


@_rule("reshape squeeze expand_dims")
def _reshape(pair: Pair, x: Twins) -> Twins:
    """The stretched axes keep their order. Each takes over as rows what it has swallowed of the axes before it."""
    require(pair.own.primitive.name != "reshape" or pair.own.params["dimensions"] is None)
    old, new = ([at for at, axis in enumerate(axes) if axis.is_stretched] for axes in (x.axes, pair.axes))
    require(len(old) == len(new))
    axes, names = list(pair.axes), dict(zip(old, new, strict=True))
    for source, target in names.items():
        counts = {
            divmod(
                math.prod(each[side] for each in x.axes[:source]) * (x.axes[source].rows or 1),
                math.prod(each[side] for each in axes[:target]),
            )
            for side in (0, 1)
        }
        rows, rest = counts.pop()
        require(not (counts or rest or axes[target].own % rows or axes[target].padded % rows))
        axes[target] = axes[target]._replace(rows=rows)
    result = Twins.of(axes, x.agree, x.own, lambda region: x.at(region, [*map(names.get, range(len(x.axes)))]))
    return replace(result, repeats=x.repeats)


@_rule("iota")
def _iota(pair: Pair) -> Twins:
    at = pair.own.params["dimension"]
    own, padded, _ = pair.axes[at]
    axes = [axis._replace(rows=int(axis.is_stretched and each == at)) for each, axis in enumerate(pair.axes)]
    if not bounds.fits(Bounds(0, padded), pair.own.params["dtype"]):
        return Twins.opaque(axes, True)
    return Twins.of(axes, True, Bounds(0, own - 1), lambda x: Bounds(own, padded - 1) if x else Bounds(0, own - 1))


@_rule("slice")
def _slice(pair: Pair, x: Twins) -> Twins:
    """A slice that ends early, as `logits[:, :-1]` does, has real elements in its padding."""
    params, axes, mixed = pair.own.params, [], set[Hashable]()
    is_from_start = not (any(params["start_indices"]) or params["strides"])
    if is_from_start and x.corner and [each[:2] for each in x.corner.axes] == [each[:2] for each in pair.axes]:
        return x.corner
    for at, (old, new) in enumerate(zip(x.axes, pair.axes, strict=True)):
        start, limit = params["start_indices"][at], params["limit_indices"][at]
        is_whole = old[:2] == new[:2]
        require(is_whole or old.rows <= 1)
        require(not (new.is_stretched and params["strides"] and params["strides"][at] != 1) and start < limit)
        axes.append(old if is_whole else new._replace(rows=int(new.is_stretched)))
        mixed |= {at} if limit < old.own else set()
    return Twins.of(axes, x.agree, x.own, lambda region: hull(x.at(region - each) for each in subsets(region & mixed)))


def _joined(axes: Sequence[Axis], at: int, pieces: Sequence[Twins]) -> Twins:
    """What follows a stretched piece takes the place of its first padding, so both must be the same number."""
    names = [None if each == at else each for each in range(len(axes))]
    found = dict(lined_up(axes, [(x, names) for x in pieces]))
    agree, own = all(x.agree for x in pieces), hull(x.own for x in pieces)
    if not (stretched := [number for number, x in enumerate(pieces) if x.axes[at].is_stretched]):
        return Twins.of(found.values(), agree, own, lambda region: hull(x.at(region) for x in pieces))
    last, *following = pieces[stretched[0] :]
    require(len(stretched) == 1 and last.axes[at].rows <= 1)
    found[at], padding = axes[at]._replace(rows=1), last.at(frozenset({at}))
    agree &= all(padding.is_exact and x.own == padding for x in following)

    def bounds_in(region: Region) -> Bounds:
        moved = [x.at(region | {at}) for x in (last, *following)]
        return hull(moved if at in region else [x.at(region) for x in pieces] + (moved if following else []))

    return Twins.of(found.values(), agree, own, bounds_in)


@_rule("concatenate")
def _concatenate(pair: Pair, *pieces: Twins) -> Twins:
    result = _joined(pair.axes, at := pair.own.params["dimension"], pieces)
    is_stacked = at == len(pair.axes) - 1 and all(x.axes[at] == Axis(1, 1) for x in pieces)
    return replace(result, columns=pieces) if is_stacked else result


@_rule("pad")
def _pad(pair: Pair, x: Twins, value: Twins) -> Twins:
    for at, (low, high, interior) in enumerate(pair.own.params["padding_config"]):
        require(min(low, high) >= 0 and not (interior and x.axes[at].is_stretched))
        plain = [Axis(*each[:2]) for each in x.axes]
        edge = replace(value, axes=(*plain[:at], Axis(1, 1), *plain[at + 1 :]))
        if low or high or interior:
            pieces = [edge] * bool(low or interior) + [x] + [edge] * bool(high)
            x = _joined([*plain[:at], pair.axes[at], *plain[at + 1 :]], at, pieces)
    return x


@_rule("dynamic_update_slice")
def _update(pair: Pair, x: Twins, update: Twins, *starts: Twins) -> Twins:
    """The update must span the stretched axes. It then begins at 0 there, whatever the start says."""
    names = [at if axis.is_stretched or x.axes[at].is_stretched else None for at, axis in enumerate(update.axes)]
    require(all(axis[:2] == x.axes[at][:2] for at, axis in enumerate(update.axes) if names[at] is not None))
    named = [_in_place(x), (update, names), *map(_in_place, starts)]
    result = _mapped(pair.axes, named, lambda old, new, *_: hull([old, new]))
    return replace(result, corner=update) if all(each.everywhere == ZERO for each in starts) else result


@_rule("reduce_sum")
def _sum(pair: Pair, x: Twins) -> Twins:
    return _reduced(pair.axes, [_without(x, pair.own.params["axes"])], lambda each: each)


@_rule("reduce_max reduce_min reduce_or reduce_and")
def _extreme(pair: Pair, x: Twins) -> Twins:
    name = pair.own.primitive.name
    is_logical, is_greatest = name in ("reduce_or", "reduce_and"), name in ("reduce_max", "reduce_or")
    require(not is_logical or pair.own.invars[0].aval.dtype == bool)

    def is_neutral(padding: Bounds, real: Bounds) -> bool:
        if x.repeats and not pair.axes:  # As in the check that all tokens are in range.
            return True
        real = bounds.EITHER if is_logical and not real.is_exact else real
        return NAN not in (padding, real) and (padding.high <= real.low if is_greatest else padding.low >= real.high)

    return _reduced(pair.axes, [_without(x, pair.own.params["axes"])], lambda each: each, hull, is_neutral)


@_rule("argmax argmin")
def _place_of_extreme(pair: Pair, x: Twins) -> Twins:
    return _mapped(pair.axes, [_without(x, pair.own.params["axes"])], lambda _: bounds.ANY)


@_rule("cumsum")
def _running_sum(pair: Pair, x: Twins) -> Twins:
    axis = x.axes[at := pair.own.params["axis"]]
    require(not axis.is_stretched or (axis.rows <= 1 and not pair.own.params["reverse"]))
    axes = [*x.axes[:at], axis._replace(rows=int(axis.is_stretched)), *x.axes[at + 1 :]]
    return Twins.of(axes, x.agree, bounds.ANY, lambda region: bounds.total([x.at(region), x.at(region - {at})]))


@_rule("dot_general")
def _dot(pair: Pair, *operands: Twins) -> Twins:
    summed, batched = pair.own.params["dimension_numbers"]
    free, named = iter(range(len(batched[0]), len(pair.axes))), []
    for x, own_summed, own_batched in zip(operands, summed, batched, strict=True):
        names: dict[int, Hashable] = {at: f"summed {number}" for number, at in enumerate(own_summed)}
        names |= {at: number for number, at in enumerate(own_batched)}
        named.append((x, [names[at] if at in names else next(free) for at in range(len(x.axes))]))
    return _reduced(pair.axes, named, bounds.product)


def _windows(table: Twins, indices: Twins, rank: int, numbers: Sequence[Any]) -> tuple[list[Any], list[Any]]:
    """Returns for each axis of a table and of its indices the axis of the gathered or scattered array, or None."""
    in_window, collapsed, indexed, batched_in_table, batched_in_indices = numbers
    of_indices = [*(at for at in range(rank) if at not in in_window), None]
    whole = [at for at in range(len(table.axes)) if at not in (*collapsed, *batched_in_table)]
    of_table = dict(zip(whole, in_window, strict=True))
    of_table |= {at: of_indices[each] for at, each in zip(batched_in_table, batched_in_indices, strict=True)}
    require(not indices.axes[-1].is_stretched and {*indexed} <= {*collapsed})
    return [of_table.get(at) for at in range(len(table.axes))], of_indices


@_rule("gather")
def _gather(pair: Pair, table: Twins, indices: Twins) -> Twins:
    """An index into a stretched axis must have bounds that say on which side of the padding's start it is."""
    numbers = pair.own.params["dimension_numbers"]
    of_table, of_indices = _windows(table, indices, len(pair.axes), numbers)
    found = lined_up(pair.axes, [(table, of_table), (indices, of_indices)])
    by_axis = dict(zip(numbers.start_index_map, indices.columns or [indices] * len(table.axes), strict=False))
    chosen = {at: by_axis.get(at) for at, axis in enumerate(table.axes) if axis.is_stretched and of_table[at] is None}
    for at, column in chosen.items():
        require(column and table.axes[at].rows <= 1 and 0 <= column.own.low <= column.own.high < table.axes[at].own)
    is_clipped = pair.own.params["mode"] == GatherScatterMode.CLIP

    def bounds_in(region: Region) -> Bounds:
        ranges = {at: column.at(region, of_indices) for at, column in chosen.items() if column}
        inside = {at for at, x in ranges.items() if table.axes[at].own <= x.low <= x.high}
        open_to = {at for at, x in ranges.items() if x == NAN or x.high >= table.axes[at].own}
        kept = frozenset(at for at, name in enumerate(of_table) if name in region) | inside
        element = hull(table.at(kept | each) for each in subsets(open_to))
        return element if is_clipped else bounds.unknown(element)

    return Twins.of(found.values(), table.agree and indices.agree, table.own if is_clipped else bounds.ANY, bounds_in)


@_rule("scatter-add")
def _scatter_add(pair: Pair, table: Twins, indices: Twins, updates: Twins) -> Twins:
    of_table, of_indices = _windows(table, indices, len(updates.axes), pair.own.params["dimension_numbers"])
    require(not any(axis.is_stretched for axis, name in zip(table.axes, of_table, strict=True) if name is None))
    names = [of_table.index(at) if at in of_table else f"summed {at}" for at in range(len(updates.axes))]
    of_indices = [None if at is None else names[at] for at in of_indices]
    sums = _reduced(pair.axes, [(updates, names), (indices, of_indices)], lambda update, _: update)
    return _mapped(pair.axes, [_in_place(table), _in_place(sums)], lambda *terms: bounds.total(terms))

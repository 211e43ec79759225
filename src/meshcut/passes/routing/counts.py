"""Proves that an array holds how often each number occurs among some keys, however that is computed.

The proof has two halves. The operations show that the array is a sum over the keys of some function of one key. That
function is then evaluated on every number that a key can be, and must give the rows of the identity matrix. This covers
`bincount`, a sum of `one_hot`, and the differences of the running sum of a histogram, with no case for any of them.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.ir import Op, Value
from meshcut.ir.evaluate import bind
from meshcut.passes.attention.integers import Integers, is_integer, keeps_flat_order, moves_whole_rows
from meshcut.rules.rounding import is_elementwise

MOST_KEYS = 1 << 12
"""The most numbers that the keys may range over, and the longest dimension of a table."""
_LINEAR = ("add", "concatenate", "cumsum", "pad", "reshape", "slice", "squeeze", "sub")


class _NotACount(Exception):
    pass


class _Table(NamedTuple):
    """Describes a value by what it is for each number that a key can be."""

    entries: np.ndarray
    """Its first dimension is the key. That and each of the value's own has size 1 if nothing varies along it."""
    key_dims: frozenset[int] = frozenset()
    """The value's dimensions along which the keys lie."""
    is_summed: bool = False
    """Whether each element is a sum of such entries, over several keys."""


def are_counts(integers: Integers, sizes: Value, keys: Value) -> bool:
    """Returns whether no key is negative, and `sizes[e]` is always the number of keys that equal `e`."""
    low, high = integers.of(keys)[:2]
    if low < 0 or high >= MOST_KEYS:
        return False
    numbers = np.arange(low, high + 1)
    try:
        with jax.ensure_compile_time_eval():
            table = _Tables(integers, keys, numbers).of(sizes)
    except _NotACount:
        return False
    wanted = numbers[:, None] == np.arange(sizes.type.size)
    return table.is_summed and not table.key_dims and bool((table.entries == wanted).all())


class _Tables:
    def __init__(self, integers: Integers, keys: Value, numbers: np.ndarray):
        self._integers, self._index, self._numbers, self._rows = integers, integers.index, numbers, keys.type.size
        self._keys = self._index.identity(integers.of(keys).source)
        self._tables: dict[Value, _Table] = {}

    def of(self, value: Value) -> _Table:
        if (value := self._index.origin(value)) not in self._tables:
            table = self._tables[value] = self._derive(value)
            _require(all(table.entries.shape[1 + dim] == 1 for dim in table.key_dims))
            _require(not table.is_summed or self._adds_exactly(table.entries, value))
        return self._tables[value]

    def _adds_exactly(self, entries: np.ndarray, value: Value) -> bool:
        """Float32 is accepted for any number of rows. It counts exactly until one expert has 2^24 of them."""
        if not np.isin(entries.astype(np.float64), (0, 1)).all() or value.dtype == np.bool_:
            return False
        if is_integer(value):
            return self._rows <= np.iinfo(value.dtype).max
        return bool(value.dtype.itemsize >= 4 or self._rows <= 2 ** jax.dtypes.finfo(value.dtype).nmant)

    def _derive(self, value: Value) -> _Table:
        _require(not value.type.is_key)
        if is_integer(value) and self._index.identity(self._integers.of(value).source) == self._keys:
            dims = frozenset(dim for dim, size in enumerate(value.shape) if size > 1)
            return _Table(self._numbers.astype(value.dtype).reshape(-1, *[1] * value.rank), dims)
        if value.constant is not None:
            _require(value.type.size <= MOST_KEYS)
            return _Table(np.asarray(value.constant)[None])
        if (op := self._index.producer(value)) is None or op in self._integers.opaque:
            raise _NotACount
        if op.name == "iota":
            shape = [size if dim == op.params["dimension"] else 1 for dim, size in enumerate(value.shape)]
            _require(max(shape) <= MOST_KEYS)
            return _Table(np.arange(max(shape)).astype(value.dtype).reshape(1, *shape))
        return _way_through(op)(op, *map(self.of, op.operands))


def _way_through(op: Op) -> Callable[..., _Table]:
    if keeps_flat_order(op) and op.operands[0].shape == op.results[0].shape:
        return lambda op, x: x._replace(entries=x.entries.astype(op.results[0].dtype))
    if op.name in _LINEAR or is_elementwise(op):
        return _applied
    _require(op.name in ("broadcast_in_dim", "reduce_sum", "scatter-add"))
    return _broadcast if op.name == "broadcast_in_dim" else _summed if op.name == "reduce_sum" else _scattered


def _applied(op: Op, *tables: _Table) -> _Table:
    """Before the sum any elementwise function may be applied to the entries, and after it only a linear one."""
    layouts = {table.key_dims for table in tables if table.key_dims}
    _require(len(layouts) <= 1)
    if is_summed := any(table.is_summed for table in tables):
        _require(op.name in _LINEAR and not layouts and all(x.type.size <= 2 * MOST_KEYS for x in op.operands))
        _require(all(table.is_summed or not table.entries.any() for table in tables))
        shapes = [operand.shape for operand in op.operands]
    else:
        _require(is_elementwise(op))
        shape = np.broadcast_shapes(*(table.entries.shape[1:] for table in tables))
        _require(np.prod(shape) <= MOST_KEYS)
        shapes = [shape if operand.rank else () for operand in op.operands]
    count = max(len(table.entries) for table in tables)
    operands = [np.broadcast_to(table.entries, (count, *shape)) for table, shape in zip(tables, shapes, strict=True)]
    entries = jax.vmap(lambda *each: bind(op, list(each))[0])(*operands)
    return _Table(np.asarray(entries), next(iter(layouts), frozenset()), is_summed)


def _broadcast(op: Op, x: _Table) -> _Table:
    dims = list(op.params["broadcast_dimensions"])
    _require(dims == sorted(dims))
    added = [1 + dim for dim in range(op.results[0].rank) if dim not in dims]
    return _Table(np.expand_dims(x.entries, added), frozenset(dims[dim] for dim in x.key_dims), x.is_summed)


def _summed(op: Op, x: _Table) -> _Table:
    axes, shape = op.params["axes"], op.operands[0].shape
    _require(x.key_dims and all(dim in x.key_dims or shape[dim] == 1 for dim in axes))
    kept = [dim for dim in range(len(shape)) if dim not in axes]
    key_dims = frozenset(kept.index(dim) for dim in x.key_dims if dim in kept)
    return _Table(x.entries.squeeze(tuple(1 + dim for dim in axes)), key_dims, True)


def _scattered(op: Op, start: _Table, places: _Table, terms: _Table) -> _Table:
    _require(moves_whole_rows(op) and op.results[0].rank == 1 and op.results[0].type.size <= 2 * MOST_KEYS)
    _require(not (start.entries.any() or places.is_summed or terms.is_summed))
    key_dims = {dim for dim, size in enumerate(op.operands[1].shape) if size > 1}
    _require(places.key_dims == key_dims and terms.key_dims in (key_dims, set()) and terms.entries[0].size == 1)
    is_hit = places.entries.reshape(-1, 1) == np.arange(op.results[0].type.size)
    _require(is_hit.any(1).all() or op.params["mode"] == jax.lax.GatherScatterMode.FILL_OR_DROP)
    return _Table(is_hit * terms.entries.reshape(-1, 1), is_summed=True)


def _require(condition: Any) -> None:
    if not condition:
        raise _NotACount

"""Generates gathers and scatters, with any dimension numbers and wild indices, and random numbers."""

import math
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax._src.random.prng import prngs

from tests.fuzz.draws import ANY, INTEGERS, KEY, NUMBERS, REALS, Draws, Var, generator

MODES = ("clip", "drop", "promise_in_bounds")


class Lookup(NamedTuple):
    indices: Var
    numbers: tuple[tuple[int, ...], ...]
    """In the order of both GatherDimensionNumbers and ScatterDimensionNumbers."""
    slice_sizes: tuple[int, ...]
    slices_shape: tuple[int, ...]
    mode: str


def draw_lookup(d: Draws, table: Var) -> Lookup:
    roles = [d.choice(["collapsed", "collapsed", "whole", "whole", "window", "paired"]) for _ in table.shape]
    collapsed, paired = (tuple(dim for dim, role in enumerate(roles) if role == r) for r in ("collapsed", "paired"))
    sizes = tuple(
        size if role == "whole" else d.integer(1, size) if role == "window" else 1
        for size, role in zip(table.shape, roles, strict=True)
    )
    chances = {"collapsed": 7, "window": 6, "whole": 1, "paired": 0}
    indexed = d.shuffled(dim for dim, role in enumerate(roles) if d.integer(0, 7) < chances[role])

    # On one device XLA loses all but one of several updates whose index vector is empty, so there is no reference.
    unpaired = d.shape((0, 2), 4096 // table.size + 8) if indexed else ()
    batch = [*(table.shape[dim] for dim in paired), *unpaired]
    places = d.shuffled(range(len(batch)))
    batch = [batch[places.index(place)] for place in range(len(batch))]
    windows = [size for dim, size in enumerate(sizes) if dim not in collapsed + paired]
    rank = len(batch) + len(windows)
    window_dims = tuple(sorted(d.shuffled(range(rank))[: len(windows)]))
    from_windows, from_batch = iter(windows), iter(batch)
    shape = tuple(next(from_windows if dim in window_dims else from_batch) for dim in range(rank))

    mode, dtype = d.choice(MODES), d.choice(INTEGERS)
    slack = 0 if mode == "promise_in_bounds" else d.choice([0, 1, 3])
    last = np.array([table.shape[dim] - sizes[dim] for dim in indexed], int) // d.choice([1, 1, 4])
    values = d.numpy().integers(-slack, last + slack + 1, (*batch, len(indexed)))
    numbers = (window_dims, collapsed, indexed, paired, places[: len(paired)])
    return Lookup(d.given(values.astype(dtype)), numbers, sizes, shape, mode)


@generator("gather", weight=4)
def gather(d: Draws) -> None:
    table = d.array(ANY + KEY, rank=(1, 3), rounded_ok=True)
    lookup = draw_lookup(d, table)
    numbers = lax.GatherDimensionNumbers(*lookup.numbers)
    fill = None if table.dtype in KEY else 1

    def function(table, indices):
        return lax.gather(table, indices, numbers, lookup.slice_sizes, mode=lookup.mode, fill_value=fill)

    d.apply(function, table, lookup.indices, terms=lookup.indices.size if d.differentiated else 1)


def scatter_with(d: Draws, scatter, dtypes, adds: bool = False) -> None:
    table = d.array(dtypes, rank=(1, 3))
    lookup = draw_lookup(d, table)
    numbers, updates = lax.ScatterDimensionNumbers(*lookup.numbers), d.array(table.dtype, lookup.slices_shape)
    terms = 1 + math.prod(lookup.indices.shape[:-1]) if adds else 1
    d.apply(lambda *xs: scatter(*xs, numbers, mode=lookup.mode), table, lookup.indices, updates, terms=terms)


@generator("scatter", weight=3, differentiable=False)
def overwrite(d: Draws) -> None:
    scatter_with(d, lax.scatter, ANY + KEY)


@generator("scatter-add", "scatter-sub", weight=3)
def accumulate(d: Draws) -> None:
    scatter_with(d, d.choice([lax.scatter_add, lax.scatter_add, lax.scatter_sub]), NUMBERS, adds=True)


@generator("scatter-min", "scatter-max", differentiable=False)
def scatter_extreme(d: Draws) -> None:
    scatter_with(d, d.choice([lax.scatter_min, lax.scatter_max]), REALS)


@generator("scatter-mul", weight=0.5, differentiable=False)
def scatter_product(d: Draws) -> None:
    def by_odd_or_unit(table, indices, updates, numbers, mode):
        is_integer = jnp.issubdtype(table.dtype, jnp.integer)
        factors = updates | 1 if is_integer else jnp.where(updates.real > 0, 1, -1).astype(table.dtype)
        return lax.scatter_mul(table, indices, factors, numbers, mode=mode)

    scatter_with(d, by_odd_or_unit, NUMBERS)


@generator(weight=0.3, differentiable=False)
def scatter_apply(d: Draws) -> None:
    table = d.array(INTEGERS, rank=(1, 3))
    indices = d.new(d.shape(1), np.int32, -1, table.shape[0])
    d.apply(lambda table, indices: table.at[indices].apply(lambda x: 3 * x + 1), table, indices)


@generator(weight=1.5)
def take_along_axis(d: Draws) -> None:
    x = d.array(ANY, rank=(1, 3), rounded_ok=True)
    axis = d.integer(0, x.rank - 1)
    indices = d.new([d.size(8) if dim == axis else size for dim, size in enumerate(x.shape)], high=x.shape[axis])
    d.apply(lambda x, i: jnp.take_along_axis(x, i, axis, mode="clip"), x, indices, terms=8 if d.differentiated else 1)


@generator("random_bits", "random_split", "random_fold_in", "random_seed", weight=2, differentiable=False)
def random_numbers(d: Draws) -> None:
    keys, shape = d.array(KEY, rank=(0, 1)), d.shape((0, 3), 128)
    dtype = d.choice([np.uint8, np.uint16, np.uint32, np.uint64])
    over_keys = jax.vmap if keys.rank else lambda function: function
    match d.integer(0, 4):
        case 0:
            d.apply(over_keys(lambda key: jax.random.split(key, shape)), keys)
        case 1:
            d.apply(over_keys(jax.random.fold_in), keys, d.array(np.int32, keys.shape))
        case 2:
            d.apply(over_keys(jax.random.key), d.array(np.int32, keys.shape))
        case _:
            d.apply(over_keys(lambda key: jax.random.bits(key, shape, dtype)), keys)


@generator("random_wrap", "random_unwrap", "random_clone", weight=0.3, differentiable=False)
def key_words(d: Draws) -> None:
    d.apply(lambda keys: jax.random.wrap_key_data(~jax.random.key_data(jax.random.clone(keys))), d.array(KEY))


@generator(
    "threefry2x32", "threefry4x32", "philox2x32", "philox4x32", "iota_2x32_shape", weight=0.1, differentiable=False
)
def other_generators(d: Draws) -> None:
    name, shape = d.choice(["threefry2x32", "threefry4x32", "philox2x32", "philox4x32"]), d.shape((1, 3), 128)
    implementation = prngs[name]
    words = d.new(implementation.key_shape, np.uint32, 0, 1 << 31)
    d.apply(lambda words: implementation.random_bits(words, 32, shape), words)


@generator("rng_bit_generator", weight=0.2, differentiable=False)
def bit_generator(d: Draws) -> None:
    shape, dtype = d.shape((0, 3), 128), d.choice([np.uint8, np.uint16, np.uint32, np.uint64])
    d.apply(lambda state: lax.rng_bit_generator(state, shape, dtype), d.new([4], np.uint32, 0, 1 << 31))

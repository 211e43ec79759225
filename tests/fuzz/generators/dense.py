"""Generates matmuls, reductions, annotations, and operations that add, drop or reorder dimensions."""

import math

import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.sharding import PartitionSpec

from meshcut.ir import constrain
from tests.fuzz.draws import ANY, BOOL, INTEGERS, KEY, MAX_ELEMENTS, NUMBERS, REALS, Draws, generator


@generator("dot_general", weight=5)
def dot(d: Draws) -> None:
    left = d.array(NUMBERS + BOOL, rank=(1, 3), rounded_ok=True)
    order = d.shuffled(range(left.rank))
    summed = order[: d.choice([1, 1, 1, 2, 0])]
    batch = d.subset(order[len(summed) :])
    shared = (*summed, *batch)
    sizes = [*(left.shape[dim] for dim in shared), *d.shape((0, 2), MAX_ELEMENTS // left.size)]
    places = d.shuffled(range(len(sizes)))
    shape = [sizes[places.index(dim)] for dim in range(len(sizes))]
    right = d.new(shape, left.dtype) if left.epsilon else d.array(left.dtype, shape)
    numbers = ((summed, places[: len(summed)]), (batch, places[len(summed) : len(shared)]))
    wider = {"bfloat16": np.float32, "float16": np.float32, "int8": np.int32}.get(left.dtype.name)
    dtype = d.choice([None, wider])
    terms = 2 * math.prod(sizes[: len(summed)])
    d.apply(lambda x, y: lax.dot_general(x, y, numbers, None, dtype), left, right, multiplies=True, terms=terms)


@generator("reduce_sum", weight=4)
def total(d: Draws) -> None:
    x = d.array(NUMBERS, rank=(1, 4), rounded_ok=True)
    dims = d.subset(range(x.rank)) or (0,)
    d.apply(lambda x: lax.reduce_sum(x, dims), x, terms=math.prod(x.shape[dim] for dim in dims))


@generator("reduce_max", "reduce_min")
def extreme(d: Draws) -> None:
    x = d.array(REALS + BOOL, rank=(1, 4), rounded_ok=True)
    dims, function = d.subset(range(x.rank)) or (0,), d.choice([lax.reduce_max, lax.reduce_min])
    d.apply(lambda x: function(x, dims), x)


@generator("reduce_and", "reduce_or", "reduce_xor")
def bitwise_reduction(d: Draws) -> None:
    x = d.array(INTEGERS + BOOL * 5, rank=(1, 4))
    dims, function = d.subset(range(x.rank)) or (0,), d.choice([lax.reduce_and, lax.reduce_or, lax.reduce_xor])
    d.apply(lambda x: function(x, dims), x)


@generator("reduce_prod", weight=0.5)
def product(d: Draws) -> None:
    """Odd integers and floats of size 1, because one zero would hide everything else."""
    x = d.array(NUMBERS, rank=(1, 3))
    dims = d.subset(range(x.rank)) or (0,)

    def function(x):
        odd = x | 1 if jnp.issubdtype(x.dtype, jnp.integer) else jnp.where(x.real > 0, 1, -1).astype(x.dtype)
        return lax.reduce_prod(odd, dims)

    d.apply(function, x)


@generator("broadcast_in_dim", weight=2)
def broadcast(d: Draws) -> None:
    x = d.array(ANY + KEY, rank=(0, 2), rounded_ok=True)
    rank = x.rank + d.integer(0, 2)
    dims = sorted(d.shuffled(range(rank))[: x.rank])
    shape = [d.size(8) for _ in range(rank)]
    for dim, size in zip(dims, x.shape, strict=True):
        shape[dim] = size if size > 1 else shape[dim]
    d.apply(lambda x: lax.broadcast_in_dim(x, shape, dims), x)


@generator("iota")
def iota(d: Draws) -> None:
    shape, dtype = d.shape((1, 3)), d.choice(NUMBERS)
    dim = d.integer(0, len(shape) - 1)
    d.apply(lambda: lax.broadcasted_iota(dtype, shape, dim), bound=shape[dim])


@generator("transpose", weight=2)
def transpose(d: Draws) -> None:
    x = d.array(ANY + KEY, rank=(2, 4), rounded_ok=True)
    order = d.shuffled(reversed(range(x.rank)))
    d.apply(lambda x: lax.transpose(x, order), x)


@generator("squeeze", weight=0.5)
def squeeze(d: Draws) -> None:
    x = d.array(ANY + KEY, rounded_ok=True)
    added = d.integer(0, x.rank)
    dims = [dim + (dim >= added) for dim in range(x.rank) if x.shape[dim] == 1]
    d.apply(lambda x: lax.squeeze(lax.expand_dims(x, [added]), [added, *dims]), x)


@generator(weight=0.5)
def constant(d: Draws) -> None:
    """An array that is part of the program, not an argument."""
    values = d.inputs.pop(d.new(d.shape(), d.choice(ANY)))
    d.apply(lambda: jnp.asarray(values), bound=4)


@generator(weight=2)
def constraint(d: Draws) -> None:
    x = d.array(ANY + KEY, rank=(1, 4), rounded_ok=True)
    spec = draw_spec(d, x.rank)
    d.apply(lambda x: constrain(x, spec), x)


def draw_spec(d: Draws, rank: int) -> PartitionSpec:
    dims: list[tuple[str, ...]] = [() for _ in range(rank + 1)]
    for axis in d.shuffled(d.axes):
        dims[d.integer(0, rank)] += (axis,)
    return PartitionSpec(*(names or d.choice([None, None, PartitionSpec.UNCONSTRAINED]) for names in dims[:rank]))

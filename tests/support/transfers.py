"""What a Transfer must do, written in plain NumPy with none of the engines' geometry."""

import functools
import itertools
import math
from collections.abc import Iterator, Sequence

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.backends import blocks
from meshcut.backends.jax import axes
from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.sharding import Mesh, ReduceOp, Sharding, Transfer, block_index, num_shards
from tests.support.partitioned import QUICK_COMPILE

_ARITHMETIC = {ReduceOp.SUM: np.add, ReduceOp.PROD: np.multiply, ReduceOp.MAX: np.maximum, ReduceOp.MIN: np.minimum}
_BITWISE = {ReduceOp.AND: np.bitwise_and, ReduceOp.OR: np.bitwise_or, ReduceOp.XOR: np.bitwise_xor}


def all_shardings(mesh: Mesh, rank: int, partial: bool = False) -> Iterator[Sharding]:
    """Every way to give each part to a dimension, in any order, to nothing, or to a pending sum."""
    for roles in itertools.product(range(-1 - partial, rank), repeat=len(mesh.sub_axes)):
        given = {
            role: [sub_axis for sub_axis, its in zip(mesh.sub_axes, roles, strict=True) if its == role]
            for role in range(-2, rank)
        }
        for dims in itertools.product(*(itertools.permutations(given[dim]) for dim in range(rank))):
            yield Sharding(dims, tuple(given[-2]))


def draw_terms(transfer: Transfer, dtype, rng: np.random.Generator) -> np.ndarray:
    """Whole arrays, one for each term. They are small integers, so that every order of combining is exact."""
    shape = (num_shards(transfer.source.partial), *transfer.shape)
    if transfer.source.reduce_op is ReduceOp.PROD and transfer.reduced:
        return rng.choice([1, 2] if jnp.issubdtype(dtype, jnp.unsignedinteger) else [-1, 1, 2], shape).astype(dtype)
    high = 2 if dtype == np.bool_ else 16 if np.dtype(dtype).itemsize < 4 else 1 << 16
    values = rng.integers(0, high, shape)
    return (values + 1j * rng.integers(0, high, shape) if np.dtype(dtype).kind == "c" else values).astype(dtype)


def source_blocks(transfer: Transfer, terms: np.ndarray, mesh: Mesh) -> np.ndarray:
    devices = np.arange(mesh.size)
    stack = blocks.poisonous((mesh.size, *transfer.source_shape), terms.dtype)
    regions = _regions(Transfer(transfer.shape, transfer.source, transfer.source), devices)
    for device, term, (in_whole, in_block) in zip(
        devices, block_index(transfer.source.partial, devices), regions, strict=True
    ):
        stack[device, *in_block] = terms[term, *in_whole]
    return stack


def assert_delivered(transfer: Transfer, terms: np.ndarray, got: np.ndarray, mesh: Mesh) -> None:
    """Each device must hold exactly its window of the terms that agree with it, combined."""
    story = f"{transfer.source.describe(transfer.shape)} -> {transfer.destination.describe(transfer.shape)}"
    assert got.shape == (mesh.size, *transfer.destination_shape), story
    devices = np.arange(mesh.size)
    term, group = (block_index(sharding.partial, devices) for sharding in (transfer.source, transfer.destination))
    wholes = {each: _combine(terms[np.unique(term[group == each])], transfer.source.reduce_op) for each in set(group)}
    for device, (in_whole, in_block) in enumerate(_regions(transfer, devices)):
        held, wanted = got[device, *in_block], wholes[group[device]][in_whole]
        assert _bits(held) == _bits(wanted), f"{story} {transfer.windows}, device {device}:\n{held}\n{wanted}"


def _regions(transfer: Transfer, devices: np.ndarray) -> list[tuple[tuple[slice, ...], tuple[slice, ...]]]:
    """For each device, the part of its destination window that is inside the array: in the array, and in its block."""
    regions = [((), ())] * len(devices)
    for dim, size in enumerate(transfer.shape):
        window = transfer.destination_window(dim)
        for device, index in enumerate(block_index(transfer.destination.dims[dim], devices)):
            start, (in_whole, in_block) = window.starts[index], regions[device]
            low = max(start, 0)
            high = max(min(start + window.size, size), low)
            regions[device] = (*in_whole, slice(low, high)), (*in_block, slice(low - start, high - start))
    return regions


def check_on_jax(moves: list[tuple[Transfer, np.dtype]], mesh: Mesh, checksums: bool = False) -> None:
    check_routes_on_jax([(transfer, [transfer], dtype) for transfer, dtype in moves], mesh, checksums)


def check_routes_on_jax(
    routes: list[tuple[Transfer, Sequence[Transfer], np.dtype]], mesh: Mesh, checksums: bool = False
) -> None:
    """Each route's steps must add up to its transfer. All of them run in one compiled program."""
    rng, backend = np.random.default_rng(0), ShardMapCollectives(mesh, checksums=checksums)
    terms = [draw_terms(transfer, dtype, rng) for transfer, _, dtype in routes]

    def follow_all(*held):
        token, arrived = backend.start(), []
        for block, (_, steps, _) in zip(held, routes, strict=True):
            for step in steps:
                token, (block,) = backend.transfer(token, [(step, block)])
            arrived.append(block)
        return [*arrived, backend.compare(token).status]

    sharding = axes.stacked(mesh, jax.devices()[: mesh.size])
    stacks = [source_blocks(transfer, term, mesh) for (transfer, _, _), term in zip(routes, terms, strict=True)]
    function = jax.jit(axes.on_stacks(follow_all, sharding), compiler_options=QUICK_COMPILE)
    *results, status = jax.device_get(function(*jax.device_put(stacks, sharding)))
    assert not status.any()
    for (transfer, _, _), term, got in zip(routes, terms, results, strict=True):
        assert_delivered(transfer, term, got, mesh)


def _bits(array: np.ndarray) -> bytes:
    """Combining the bits of floats can make a NaN, whose payload XLA need not keep."""
    with np.errstate(invalid="ignore"):
        return np.isnan(array).tobytes() + np.asarray(array)[~np.isnan(array)].tobytes()


def _combine(terms: np.ndarray, reduce_op: ReduceOp) -> np.ndarray:
    if reduce_op in _ARITHMETIC:
        return np.asarray(functools.reduce(_ARITHMETIC[reduce_op], terms), terms.dtype)
    as_bytes = np.ascontiguousarray(terms).reshape(len(terms), math.prod(terms.shape[1:])).view(np.uint8)
    return _BITWISE[reduce_op].reduce(as_bytes).view(terms.dtype).reshape(terms.shape[1:])

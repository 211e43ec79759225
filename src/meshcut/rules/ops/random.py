"""Random numbers: the same bits as on one device, with only the local block generated.

JAX's generators hash the key with each element's row-major position. So we open a draw up into JAX's own code for
it, in which only the positions need a rule. Everything else is elementwise.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut import jax_compat
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.ops.elementwise import elementwise, multiply_high
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ceil_div
from meshcut.target import Work, WorkKind

_FEW_KEYS = 16
"""A split into no more keys than this stays one operation."""
_PHILOX_ROUNDS = 10
_PHILOX_MULTIPLIERS = {1: [0xD256D193], 2: [0xD2511F53, 0xCD9E8D57]}
_PHILOX_BUMPS = [0x9E3779B9, 0xBB67AE85]

Wide = tuple[Any, Any]
"""A 64-bit number as its high and low words, so that nothing here needs jax_enable_x64."""


def _over_keys(function: Callable[..., Any], rank: int) -> Callable[..., Any]:
    for _ in range(rank):
        function = jax.vmap(function)
    return function


def _is_default(op: Op) -> bool:
    """Its small operations stay whole. Others are always opened up: under `vmap`, one draws all from the first key."""
    return jax_compat.key_implementation(op.operands[0].dtype).name == "threefry2x32"


@decomposition("random_bits")
def open_bits(op: Op) -> Callable[..., Any]:
    generate = jax_compat.key_implementation(op.operands[0].dtype).random_bits
    draw = _over_keys(lambda words: generate(words, op.params["bit_width"], op.params["shape"]), op.operands[0].rank)
    return lambda keys: draw(jax.random.key_data(keys))


@decomposition("random_split")
def open_split(op: Op) -> Callable[..., Any] | None:
    if math.prod(op.params["shape"]) <= _FEW_KEYS and _is_default(op):
        return None
    generator = jax_compat.key_implementation(op.operands[0].dtype)
    split = _over_keys(lambda words: generator.split(words, op.params["shape"]), op.operands[0].rank)
    return lambda keys: jax.random.wrap_key_data(split(jax.random.key_data(keys)), impl=generator)


@decomposition("random_fold_in")
def open_fold_in(op: Op) -> Callable[..., Any] | None:
    generator = jax_compat.key_implementation(op.operands[0].dtype)
    fold_in = jnp.vectorize(generator.fold_in, signature="(w),()->(w)")

    def opened(keys: jax.Array, data: jax.Array) -> jax.Array:
        return jax.random.wrap_key_data(fold_in(jax.random.key_data(keys), data), impl=generator)

    return None if _is_default(op) else opened


@decomposition("random_gamma")
def open_gamma(op: Op) -> Callable[..., Any] | None:
    """Each element has a key and a rejection loop of its own."""
    keys, shapes = op.operands
    if "rbg" in jax_compat.key_implementation(keys.dtype).name:
        return None
    split = _over_keys(lambda key: jax.random.split(key, shapes.shape[keys.rank :]), keys.rank)
    draw = _over_keys(partial(jax_compat.gamma_one, log_space=op.params["log_space"]), shapes.rank)
    return lambda keys, shapes: draw(split(keys), shapes)


@decomposition("random_gamma_grad")
def open_gamma_grad(op: Op) -> Callable[..., Any]:
    """The derivative of a gamma sample is a series, which is summed in a loop until every element has converged."""
    return lax.random_gamma_grad


@decomposition("random_poisson")
def open_poisson(op: Op) -> Callable[..., Any]:
    """A Poisson sample is a rejection loop over uniform draws, which split as any others do."""
    return partial(jax_compat.draw_poisson, dtype=op.params["dtype"])


@rule("random_seed", "random_clone", "random_wrap", "random_unwrap", "random_split")
def each_key(op: Op) -> Rule:
    """The larger side's extra dimensions hold one key's words, or its few children."""
    operand, result = op.operands[0], op.results[0]
    dims = parallel(min(operand.shape, result.shape, key=len))
    return Rule([dims + [None] * (operand.rank - len(dims))], [dims + [None] * (result.rank - len(dims))])


rule("random_fold_in")(elementwise)


@rule("threefry4x32")
def hash_words(op: Op) -> Rule:
    return replace(elementwise(op), work=Work(op.results[0].type.size, WorkKind.HASH))


@rule("threefry2x32")
def threefry(op: Op) -> Rule:
    def lower(local: ShardContext, *words: jax.Array) -> Any:
        # On CPUs JAX emits a loop over the rounds. That cannot be fused, and stores several copies of the block.
        shape = local.result().block_shape
        if kernel := local.kernel("threefry2x32"):
            return kernel(*words[:2], *(jnp.broadcast_to(counters, shape) for counters in words[2:]))
        return jax_compat.unrolled_threefry(*(jnp.broadcast_to(word, shape) for word in words))

    return replace(hash_words(op), lower=lower)


@rule("philox2x32", "philox4x32")
def philox(op: Op) -> Rule:
    """Salmon et al., 2011. Spelled out because JAX's version uses a `mulhi` that it cannot compile for many devices."""
    pairs = len(op.results) // 2
    multipliers, bumps = np.array(_PHILOX_MULTIPLIERS[pairs], np.uint32), np.array(_PHILOX_BUMPS[:pairs], np.uint32)

    def lower(local: ShardContext, *operands: jax.Array) -> list[jax.Array]:
        keys, words = (
            list(operands[:pairs]),
            [jnp.broadcast_to(x, local.result().block_shape) for x in operands[pairs:]],
        )
        for _ in range(_PHILOX_ROUNDS):
            products = [(multiply_high(x, by), x * by) for x, by in zip(words[::2], multipliers, strict=True)]
            mixed = zip(reversed(products), words[1::2], keys, strict=True)
            words = [word for (high, low), odd, key in mixed for word in (high ^ odd ^ key, low)]
            keys = [key + bump for key, bump in zip(keys, bumps, strict=True)]
        return words

    return replace(hash_words(op), lower=lower)


@rule("iota_2x32_shape")
def row_major_positions(op: Op) -> Rule:
    shape = op.results[0].shape
    dims = parallel(shape)

    def lower(local: ShardContext) -> Wide:
        placed = local.result()
        high = low = jnp.zeros(placed.block_shape, np.uint32)
        for dim in range(len(shape)):
            stride_high, stride_low = map(np.uint32, divmod(math.prod(shape[dim + 1 :]), 1 << 32))
            position = placed.positions(dim).astype(np.uint32)
            if math.prod(shape) <= 1 << 32:
                low += position * stride_low
            else:
                product = (
                    position * stride_high + multiply_high(position, jnp.uint32(stride_low)),
                    position * stride_low,
                )
                high, low = _add((high, low), product)
        return high, low

    return Rule([], [dims, dims], lower=lower)


def _add(one: Wide, other: Wide) -> Wide:
    low = one[1] + other[1]
    return one[0] + other[0] + (low < one[1]).astype(np.uint32), low


@decomposition("rng_bit_generator")
def open_philox(op: Op) -> Callable[..., Any] | None:
    """XLA's generator on CPUs and GPUs: element i is a word of the hash of counter + i // (elements per hash)."""
    state, result = op.operands[0], op.results[1]
    if op.params["algorithm"] == lax.RandomAlgorithm.RNG_THREE_FRY or state.type != ((4,), np.uint32):
        return None
    shift = 1 if result.dtype.itemsize == 8 else 2

    def generate(words: jax.Array) -> tuple[jax.Array, jax.Array]:
        def counter(offset: Wide) -> list[jax.Array]:
            """128 bits, least significant first. The upper half starts out as the key."""
            high, low = _add((words[3], words[2]), offset)
            carry = (high < words[3]) | ((high == words[3]) & (low < words[2]))
            return [low, high, *_add((words[1], words[0]), (np.uint32(0), carry.astype(np.uint32)))[::-1]]

        high, low = jax_compat.iota_2x32_shape(result.shape)
        hashed = jax_compat.philox4x32_p.bind(
            words[0], words[1], *counter((high >> shift, low >> shift | high << (32 - shift)))
        )
        if shift == 1:
            hashed = [hashed[i].astype(np.uint64) | hashed[i + 1].astype(np.uint64) << 32 for i in (0, 2)]
        bits = lax.select_n((low % len(hashed)).astype(np.int32), *hashed).astype(result.dtype)
        used_high, used_low = map(np.uint32, divmod(ceil_div(result.type.size, 1 << shift), 1 << 32))
        return jnp.stack([words[0], words[1], *counter((used_high, used_low))[:2]]), bits

    return generate

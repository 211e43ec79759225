"""What a rule's `lower` function knows about the device that it is writing code for."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op
from meshcut.rules.factors import Factor, Rule, Strategy
from meshcut.sharding import ReduceOp, Sharding, SubAxes, Transfer, Window, block_index, num_shards


@dataclass(frozen=True)
class ShardInfo:
    """An operand or result: the whole array's shape, and this device's place in it."""

    shape: tuple[int, ...]
    sharding: Sharding
    device: Any

    @property
    def block_shape(self) -> tuple[int, ...]:
        return self.sharding.block_shape(self.shape)

    def num_shards(self, dim: int) -> int:
        return num_shards(self.sharding.dims[dim])

    def index(self, dim: int) -> Any:
        """Which block along `dim` this device holds: traced, or 0 where `dim` is not split."""
        return block_index(self.sharding.dims[dim], self.device) if self.sharding.dims[dim] else 0

    def start(self, dim: int) -> Any:
        return self.index(dim) * self.block_shape[dim]

    def positions(self, dim: int) -> jax.Array:
        """Each element's position along `dim` of the whole array, in the shape of the block."""
        return lax.broadcasted_iota(np.int32, self.block_shape, dim) + self.start(dim)

    def mask(self, block: jax.Array, dims: Iterable[int], fill: Any) -> jax.Array:
        """Overwrites the padding along `dims`. It selects, because multiplying by zero would keep a NaN."""
        for dim in dims:
            if self.shape[dim] % self.num_shards(dim):
                block = lax.select(self.positions(dim) < self.shape[dim], block, lax.full_like(block, fill))
        return block


@dataclass(frozen=True)
class ShardContext:
    op: Op
    rule: Rule
    strategy: Strategy
    device: Any
    """This device's number, traced."""
    transfer: Callable[[Transfer, jax.Array], jax.Array]
    """Communicates. All devices make the same calls in the same order, so call it in no branch or loop but `repeat`."""
    kernel: Callable[[str], Callable[..., Any] | None]
    """The engine's own implementation of a primitive, if it has one."""
    repeat: Callable[..., Any] = partial(lax.fori_loop, np.int32(0))
    """(count, body, state): `state = body(number, state)`, count times. Every device must give the same count."""

    def operand(self, index: int = 0) -> ShardInfo:
        return ShardInfo(self.op.operands[index].shape, self.rule.ports[index].sharding(self.strategy), self.device)

    def result(self, index: int = 0) -> ShardInfo:
        port = self.rule.ports[len(self.op.operands) + index]
        return ShardInfo(self.op.results[index].shape, port.sharding(self.strategy), self.device)

    def sub_axes(self, factor: Factor) -> SubAxes:
        return self.strategy[self.rule.factors.index(factor)]

    def is_first(self, sub_axes: SubAxes) -> Any:
        """True on one device along `sub_axes`: the one that contributes what a partial result must count once."""
        return block_index(sub_axes, self.device) == 0

    def apply(self, *blocks: jax.Array, **changed_params: Any) -> Any:
        """The operation itself, on blocks."""
        params = self.op.params | changed_params
        if kernel := self.kernel(self.op.name):
            return kernel(*blocks, **params)
        return self.op.primitive.bind(*blocks, **self.op.primitive.get_bind_params(params))

    def fetch(self, placed: ShardInfo, block: jax.Array, windows: Mapping[int, Window]) -> jax.Array:
        """Trades a block for the given windows of its array. What lies outside the array is undefined."""
        wanted = tuple(windows.get(dim) for dim in range(len(placed.shape)))
        return self.transfer(Transfer(placed.shape, placed.sharding, placed.sharding, wanted), block)

    def mask_combined(self, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Fills padding with the reduce_op's identity wherever it would reach the result."""
        combined = set(self.rule.ports[-1].partial)
        masked = list(blocks)
        for index, block in enumerate(blocks):
            dims = [dim for dim, factors in enumerate(self.rule.ports[index].dims) if combined & set(factors)]
            if dims and self.rule.reduce_op:
                masked[index] = self.operand(index).mask(block, dims, identity(self.rule.reduce_op, block.dtype))
        return masked

    def run(self, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        results = self.rule.lower(self, *blocks) if self.rule.lower else self.apply(*self.mask_combined(blocks))
        return list(results) if isinstance(results, list | tuple) else [results]


def identity(reduce_op: ReduceOp, dtype: Any) -> np.ndarray:
    """The value that changes nothing when it is combined with another."""
    if reduce_op is ReduceOp.AND:
        return ~np.zeros((), dtype)
    if reduce_op not in (ReduceOp.MAX, ReduceOp.MIN):
        return np.asarray(reduce_op is ReduceOp.PROD).astype(dtype)
    if jnp.issubdtype(dtype, jnp.integer):
        return np.asarray(jnp.iinfo(dtype).min if reduce_op is ReduceOp.MAX else jnp.iinfo(dtype).max, dtype)
    if dtype == np.bool_:
        return np.asarray(reduce_op is ReduceOp.MIN)
    extreme = np.asarray(-np.inf if reduce_op is ReduceOp.MAX else np.inf).astype(dtype)
    if np.isnan(extreme):  # Several 8-bit floats have no infinity.
        return np.asarray(jnp.finfo(dtype).min if reduce_op is ReduceOp.MAX else jnp.finfo(dtype).max, dtype)
    return extreme

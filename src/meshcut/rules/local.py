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
from meshcut.layout import Combiner, Layout, Parts, Transfer, Window, block_index, ways
from meshcut.rules.factors import Factor, Rule, Strategy


@dataclass(frozen=True)
class Placed:
    """An operand or result: the whole array's shape, and this device's place in it."""

    shape: tuple[int, ...]
    layout: Layout
    device: Any

    @property
    def block_shape(self) -> tuple[int, ...]:
        return self.layout.block_shape(self.shape)

    def ways(self, dim: int) -> int:
        return ways(self.layout.dims[dim])

    def index(self, dim: int) -> Any:
        """Which block along `dim` this device holds: traced, or 0 where `dim` is not split."""
        return block_index(self.layout.dims[dim], self.device) if self.layout.dims[dim] else 0

    def start(self, dim: int) -> Any:
        return self.index(dim) * self.block_shape[dim]

    def positions(self, dim: int) -> jax.Array:
        """Each element's position along `dim` of the whole array, in the shape of the block."""
        return lax.broadcasted_iota(np.int32, self.block_shape, dim) + self.start(dim)

    def mask(self, block: jax.Array, dims: Iterable[int], fill: Any) -> jax.Array:
        """Overwrites the padding along `dims`. It selects, because multiplying by zero would keep a NaN."""
        for dim in dims:
            if self.shape[dim] % self.ways(dim):
                block = lax.select(self.positions(dim) < self.shape[dim], block, lax.full_like(block, fill))
        return block


@dataclass(frozen=True)
class Local:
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

    def operand(self, index: int = 0) -> Placed:
        return Placed(self.op.operands[index].shape, self.rule.ports[index].layout(self.strategy), self.device)

    def result(self, index: int = 0) -> Placed:
        port = self.rule.ports[len(self.op.operands) + index]
        return Placed(self.op.results[index].shape, port.layout(self.strategy), self.device)

    def parts(self, factor: Factor) -> Parts:
        return self.strategy[self.rule.factors.index(factor)]

    def is_first(self, parts: Parts) -> Any:
        """True on one device along `parts`: the one that contributes what a partial result must count once."""
        return block_index(parts, self.device) == 0

    def apply(self, *blocks: jax.Array, **changed_params: Any) -> Any:
        """The operation itself, on blocks."""
        params = self.op.params | changed_params
        if kernel := self.kernel(self.op.name):
            return kernel(*blocks, **params)
        return self.op.primitive.bind(*blocks, **self.op.primitive.get_bind_params(params))

    def fetch(self, placed: Placed, block: jax.Array, windows: Mapping[int, Window]) -> jax.Array:
        """Trades a block for the given windows of its array. What lies outside the array is undefined."""
        wanted = tuple(windows.get(dim) for dim in range(len(placed.shape)))
        return self.transfer(Transfer(placed.shape, placed.layout, placed.layout, wanted), block)

    def mask_combined(self, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Fills padding with the combiner's identity wherever it would reach the result."""
        combined = set(self.rule.ports[-1].partial)
        masked = list(blocks)
        for index, block in enumerate(blocks):
            dims = [dim for dim, factors in enumerate(self.rule.ports[index].dims) if combined & set(factors)]
            if dims and self.rule.combiner:
                masked[index] = self.operand(index).mask(block, dims, identity(self.rule.combiner, block.dtype))
        return masked

    def run(self, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        results = self.rule.lower(self, *blocks) if self.rule.lower else self.apply(*self.mask_combined(blocks))
        return list(results) if isinstance(results, list | tuple) else [results]


def identity(combiner: Combiner, dtype: Any) -> np.ndarray:
    """The value that changes nothing when it is combined with another."""
    if combiner is Combiner.AND:
        return ~np.zeros((), dtype)
    if combiner not in (Combiner.MAX, Combiner.MIN):
        return np.asarray(combiner is Combiner.PROD).astype(dtype)
    if jnp.issubdtype(dtype, jnp.integer):
        return np.asarray(jnp.iinfo(dtype).min if combiner is Combiner.MAX else jnp.iinfo(dtype).max, dtype)
    if dtype == np.bool_:
        return np.asarray(combiner is Combiner.MIN)
    extreme = np.asarray(-np.inf if combiner is Combiner.MAX else np.inf).astype(dtype)
    if np.isnan(extreme):  # Several 8-bit floats have no infinity.
        return np.asarray(jnp.finfo(dtype).min if combiner is Combiner.MAX else jnp.finfo(dtype).max, dtype)
    return extreme

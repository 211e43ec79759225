"""What `engines.emit` asks of an engine, answered inside a `shard_map`."""

import functools
import itertools
import math
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.xla import axes, collectives
from meshcut.backends.xla.exchange import exchange
from meshcut.backends.xla.primitives import CheckedPrimitives, Primitives
from meshcut.sharding import Kind, Mesh, Transfer

SPARE_ELEMENTS = 1 << 12
"""Padding that any collective may carry. Below this, one call is cheaper than many exact messages."""
PATH_MULTIPLIER = 0x01000193
"""FNV's, for 32 bits."""


class Token(NamedTuple):
    ready: jax.Array
    """Always true, but XLA cannot know that, so each bucket has to wait for the one before.

    An optimization barrier would not do. On CPUs it is dropped before the program runs, a loop's collectives
    then interleave with later ones in an order that differs between devices, and they deadlock.
    """
    path: jax.Array
    """A hash of the buckets that this device has issued so far."""
    intact: jax.Array
    """Whether every message that this device has received so far matched its checksum."""


class Backend:
    streams = None

    def __init__(self, mesh: Mesh, checksums: bool = False) -> None:
        """With `checksums`, every message between devices carries one."""
        self._primitives = CheckedPrimitives if checksums else Primitives
        self.mesh = mesh
        self._sites = itertools.count(1)

    def start(self) -> Token:
        return Token(jnp.ones((), bool), jnp.ones((), jnp.uint32), jnp.ones((), bool))

    def rank(self) -> jax.Array:
        return lax.axis_index(axes.all_names(self.mesh))

    def kernel(self, primitive: str) -> None:
        """XLA's own kernels serve every primitive."""

    def transfer(
        self,
        token: Token,
        moves: Sequence[tuple[Transfer, jax.Array]],
        after: Sequence[jax.Array] = (),
        when: jax.Array | bool = True,
    ) -> tuple[Token, list[jax.Array]]:
        ready = functools.reduce(_once_made, after, token.ready)
        primitives = self._primitives(self.mesh)
        moved = [self._move(primitives, transfer, _once_true(ready, block)) for transfer, block in moves]
        path = (token.path ^ next(self._sites)) * PATH_MULTIPLIER
        intact = functools.reduce(jnp.logical_and, primitives.intact, token.intact)
        return Token(functools.reduce(_once_made, moved, ready), path, intact), moved

    begin = transfer
    """Only later collectives wait for it, so XLA is free to run it beside arithmetic."""

    def finish(
        self, token: Token, pending: list[jax.Array], after: Sequence[jax.Array]
    ) -> tuple[Token, list[jax.Array]]:
        return token, pending

    def final_checks(self, token: Token, may_diverge: bool) -> list[jax.Array]:
        """Returns whether all devices issued the same collectives, and whether all their messages were intact.

        JAX's collectives pair up by their order alone, so devices that diverged would mix up their steps. Every device
        learns of damage anywhere, since it may have been passed on. Damage to this last sum fails a check too.
        """
        if not (may_diverge or self._primitives.is_checked):
            return []
        own = jnp.stack([token.path, (~token.intact).astype(jnp.uint32)])
        paths, damaged = lax.psum(_once_true(token.ready, own), axes.all_names(self.mesh))
        return [paths == token.path * self.mesh.size, damaged == 0]

    def _move(self, primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
        if 0 in transfer.shape or 0 in transfer.destination_shape:
            return jnp.zeros(transfer.destination_shape, block.dtype)
        kind = Kind.EXCHANGE if _is_mostly_padding(transfer) else transfer.kind
        if kind is Kind.REDUCE_SCATTER:
            return collectives.reduce_scatter(primitives, transfer, block)
        if transfer.reduced:
            # Combining first gives every replica the same bits, which terms that arrive in rounds would not.
            block = collectives.all_reduce(primitives, block, transfer.reduced, transfer.source.reduce_op)
            rest = replace(transfer, source=replace(transfer.source, partial=transfer.destination.partial))
            return block if kind is Kind.ALL_REDUCE else self._move(primitives, rest, block)
        if kind is Kind.ALL_GATHER:
            return collectives.all_gather(primitives, transfer, block)
        if kind is Kind.ALL_TO_ALL:
            return collectives.all_to_all(primitives, transfer, block)
        if kind is Kind.PERMUTE:
            return collectives.permute(primitives, transfer, block)
        return exchange(primitives, transfer, block, self.rank())


def _once_made(ready: jax.Array, block: jax.Array) -> jax.Array:
    if not block.size:
        return ready
    return ready & ((_corner(block).real.astype(jnp.uint8) | 1) > 0).reshape(())


def _once_true(ready: jax.Array, block: jax.Array) -> jax.Array:
    """Rewrites one element with itself. Selecting the whole block costs more, and has crashed XLA's simplifier."""
    if not block.size:
        return block
    corner = _corner(block)
    return lax.dynamic_update_slice(block, lax.select(ready, corner, lax.full_like(corner, 0)), [0] * block.ndim)


def _corner(block: jax.Array) -> jax.Array:
    return lax.slice(block, [0] * block.ndim, [1] * block.ndim)


def _is_mostly_padding(transfer: Transfer) -> bool:
    """A classic collective carries padding too: for one row split 512 ways, it would hold 512 rows."""
    if transfer.kind not in (Kind.ALL_GATHER, Kind.ALL_TO_ALL, Kind.REDUCE_SCATTER):
        return False
    larger_end = max(math.prod(transfer.source_shape), math.prod(transfer.destination_shape))
    return collectives.staged_elements(transfer) > 2 * larger_end + SPARE_ELEMENTS

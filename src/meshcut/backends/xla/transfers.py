"""The XLA backend's implementation of `Collectives`, which chooses the JAX collectives for each transfer."""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import NamedTuple

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.xla import axes, collectives
from meshcut.backends.xla.exchange import exchange
from meshcut.backends.xla.ordering import ordering_for
from meshcut.backends.xla.primitives import CheckedPrimitives, Primitives
from meshcut.sharding import Kind, Mesh, Transfer

SPARE_ELEMENTS = 1 << 12
"""The padding that any collective may carry. Up to this much, one collective is cheaper than many exact messages."""
PATH_MULTIPLIER = 0x01000193
"""The multiplier of the 32-bit FNV hash."""


class Token(NamedTuple):
    """The state that is threaded through a program's collectives."""

    ready: jax.Array
    """A flag that is always true, through which the platform's `Ordering` chains the collectives."""
    path: jax.Array
    """A hash of the buckets that this device has issued so far."""
    intact: jax.Array
    """Whether every message that this device has received so far matched its checksum."""


class ShardMapCollectives:
    """Traces transfers as JAX collectives. It must be used inside `axes.on_stacks`."""

    streams = None

    def __init__(self, mesh: Mesh, platform_name: str = "cpu", checksums: bool = False) -> None:
        """The flag `checksums` adds a checksum to every message between devices."""
        self._primitives: type[Primitives] = CheckedPrimitives if checksums else Primitives
        self._ordering = ordering_for(platform_name)
        self._is_cpu = platform_name == "cpu"
        self.mesh = mesh
        self._sites = itertools.count(1)

    def start(self) -> Token:
        return Token(jnp.ones((), bool), jnp.ones((), jnp.uint32), jnp.ones((), bool))

    def rank(self) -> jax.Array:
        return lax.axis_index(axes.all_names(self.mesh))

    def kernel(self, primitive: str) -> Callable[..., jax.Array] | None:
        """XLA's own kernels serve every primitive. But on CPUs, it drops an optimization barrier before it fuses."""
        return self._materialize if primitive == "materialize" and self._is_cpu else None

    def _materialize(self, block: jax.Array) -> jax.Array:
        """Makes XLA store a block, as the carry of a loop that makes no trips for a reason that XLA does not see."""
        never = (self.rank().astype(jnp.uint8) | 1) == 0
        _, stored = lax.while_loop(
            lambda state: state[0], lambda state: (~state[0], jnp.zeros_like(block)), (never, block)
        )
        return stored

    def transfer(
        self,
        token: Token,
        moves: Sequence[tuple[Transfer, jax.Array]],
        after: Sequence[jax.Array] = (),
        when: jax.Array | bool = True,
    ) -> tuple[Token, list[jax.Array]]:
        ready = functools.reduce(self._ordering.after, after, token.ready)
        primitives = self._primitives(self.mesh)
        moved = self._move_all(primitives, [(transfer, self._ordering.gate(ready, block)) for transfer, block in moves])
        path = (token.path ^ next(self._sites)) * PATH_MULTIPLIER
        intact = functools.reduce(jnp.logical_and, primitives.intact, token.intact)
        return Token(functools.reduce(self._ordering.after, moved, ready), path, intact), moved

    begin = transfer
    """An ordinary transfer serves, because XLA is already free to run it beside arithmetic that does not use it."""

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
        paths, damaged = lax.psum(self._ordering.gate(token.ready, own), axes.all_names(self.mesh))
        return [paths == token.path * self.mesh.size, damaged == 0]

    def _move_all(self, primitives: Primitives, moves: list[tuple[Transfer, jax.Array]]) -> list[jax.Array]:
        return [self._move(primitives, transfer, block) for transfer, block in moves]

    def _move(self, primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
        if 0 in transfer.shape or 0 in transfer.destination_shape:
            return jnp.zeros(transfer.destination_shape, block.dtype)
        kind = Kind.EXCHANGE if is_mostly_padding(transfer) else transfer.kind
        if kind is Kind.REDUCE_SCATTER:
            return collectives.reduce_scatter(primitives, transfer, block)
        if transfer.reduced:
            # Reducing first gives every replica the same bits, which terms that arrive in rounds would not.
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


def is_mostly_padding(transfer: Transfer) -> bool:
    """Returns whether a standard collective would mostly carry padding, as for one row that is split 512 ways."""
    if transfer.kind not in (Kind.ALL_GATHER, Kind.ALL_TO_ALL, Kind.REDUCE_SCATTER):
        return False
    larger_end = max(math.prod(transfer.source_shape), math.prod(transfer.destination_shape))
    return collectives.staged_elements(transfer) > 2 * larger_end + SPARE_ELEMENTS

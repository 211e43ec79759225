"""The XLA backend's implementation of `Collectives`, which chooses the JAX collectives for each transfer."""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeVar

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.interface import Reporting
from meshcut.backends.jax import axes, collectives
from meshcut.backends.jax.exchange import exchange
from meshcut.backends.jax.monitors.status import Status, add_to_trail
from meshcut.backends.jax.ordering import available_after, ordering_for
from meshcut.backends.jax.primitives import CheckedPrimitives, Collective, Primitives
from meshcut.sharding import Kind, Mesh, Transfer

T = TypeVar("T")

SPARE_ELEMENTS = 1 << 12
"""The padding that any collective may carry. Up to this much, one collective is cheaper than many exact messages."""
PATH_MULTIPLIER = 0x01000193
"""The multiplier of the 32-bit FNV hash."""


class Token(NamedTuple):
    """The state that is threaded through a program's collectives."""

    ready: jax.Array
    """A flag that is always true, through which the platform's `Ordering` chains the collectives."""
    path: jax.Array
    """A hash of the buckets that this device has issued so far, and of the decisions that led to them."""
    balance: jax.Array
    """The checksums of what this device has sent since the last comparison, less those of what it has received."""
    status: jax.Array
    """The words of a `Status`."""


@jax.tree_util.register_dataclass
@dataclass(frozen=True)
class InFlight:
    """Transfers that have begun. It is a pytree of their arrays, so a loop can carry those into its next trip."""

    arrays: Any
    arrive: Callable[[Primitives, Any], list[jax.Array]] = field(
        default=lambda _, blocks: list(blocks), metadata={"static": True}
    )
    """Turns the arrays into the destination blocks, with any collectives that are left. It closes over no array."""

    def finish(self, primitives: Primitives) -> list[jax.Array]:
        return self.arrive(primitives, self.arrays)

    def then(self, rearrange: Callable[[list[jax.Array]], list[jax.Array]]) -> "InFlight":
        """Returns the same transfers, with some local work added to their end."""
        return self.then_send(lambda _, blocks: rearrange(blocks))

    def then_send(self, send: Callable[[Primitives, list[jax.Array]], list[jax.Array]]) -> "InFlight":
        """Returns the same transfers, with more collectives added to their end."""
        arrive = self.arrive
        return InFlight(self.arrays, lambda primitives, arrays: send(primitives, arrive(primitives, arrays)))


class ShardMapCollectives:
    """Traces transfers as JAX collectives. It must be used inside `axes.on_stacks`."""

    streams = None
    rejoin = half = None
    carries_transfers = False
    reports: Reporting | None = None

    def __init__(self, mesh: Mesh, platform_name: str = "cpu", checksums: bool = False) -> None:
        """The flag `checksums` adds a checksum to every message between devices."""
        self.mesh, self.ordering = mesh, ordering_for(platform_name)
        self._platform_name, self._has_checksums = platform_name, checksums
        self.repeats_exactly = platform_name == "cuda"
        self._sites = itertools.count(1)
        self.kernels: dict[str, Callable[..., Any]] = {}
        """The device's own code for Meshcut's primitives."""

    def start(self) -> Token:
        status = jnp.zeros(len(Status._fields), jnp.uint32)
        return Token(jnp.ones((), bool), jnp.ones((), jnp.uint32), jnp.zeros((), jnp.uint32), status)

    def rank(self) -> jax.Array:
        return lax.axis_index(axes.all_names(self.mesh))

    def kernel(self, primitive: str) -> Callable[..., Any] | None:
        """XLA's own kernels serve every primitive. But on CPUs, it drops an optimization barrier before it fuses."""
        if primitive == "materialize" and self._platform_name == "cpu":
            return self._materialize
        return _with_own_balance if primitive == "with_own_balance" else self.kernels.get(primitive)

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
        return self.finish(*self.begin(token, moves, after), ())

    def begin(
        self,
        token: Token,
        moves: Sequence[tuple[Transfer, jax.Array]],
        after: Sequence[jax.Array] = (),
        when: jax.Array | bool = True,
    ) -> tuple[Token, InFlight]:
        """Ordinary collectives serve, because XLA is free to run them beside arithmetic that does not use them."""
        token = token._replace(ready=functools.reduce(self.ordering.after, after, token.ready))
        gated = [(transfer, self.ordering.gate(token.ready, block)) for transfer, block in moves]
        token, flight = self._traced(token, lambda primitives: self._depart(primitives, gated))
        return token._replace(path=(token.path ^ next(self._sites)) * PATH_MULTIPLIER), flight

    def finish(self, token: Token, pending: InFlight, after: Sequence[jax.Array]) -> tuple[Token, list[jax.Array]]:
        return token, pending.arrays

    def _traced(self, token: Token, send: Callable[[Primitives], T]) -> tuple[Token, T]:
        """Traces some collectives, and returns a token that has their checksums and follows the arrays they return."""
        waits = self._waits(token)
        kind = CheckedPrimitives if self._has_checksums else Primitives
        primitives = kind(self.mesh, self._platform_name, waits.run, waits.note if waits.is_enabled else None)
        sent = send(primitives)
        balance = token.balance + primitives.balance if self._has_checksums else token.balance
        ready = functools.reduce(self.ordering.after, jax.tree.leaves(sent), token.ready)
        return Token(ready, token.path, balance, waits.status), sent

    def compare(self, token: Token) -> Token:
        """Notes in the status whether all devices have issued the same collectives, and all their messages were intact.

        JAX's collectives pair up by their order alone, so devices that diverged would mix up their steps. Every device
        learns of damage anywhere, since it may have been passed on. Damage to this sum itself fails a check too.
        """
        own = self.ordering.gate(token.ready, jnp.stack([token.path, token.balance]))
        waits = self._waits(token)
        totals = waits.run(lambda own: lax.psum(own, axes.all_names(self.mesh)), own)
        status = Status(*waits.status)
        status = status._replace(
            diverged=status.diverged | (totals[0] != token.path * self.mesh.size).astype(jnp.uint32),
            damaged=status.damaged | (totals[1] != 0).astype(jnp.uint32),
        )
        ready = self.ordering.after(token.ready, totals)
        return Token(ready, token.path, jnp.zeros_like(token.balance), jnp.stack(status))

    def agree(self, token: Token, way: jax.Array, ways: int) -> Token:
        """Adds the way to the path, compares that, and reports at once. Without a worker, nobody could act on it."""
        if self.reports is None:
            return token
        token = self.compare(token._replace(path=(token.path ^ way.astype(jnp.uint32)) * PATH_MULTIPLIER))
        status = Status(*token.status).posted()
        return token._replace(ready=self.ordering.after(token.ready, status), status=status)

    def final_checks(self, token: Token, may_diverge: bool) -> list[jax.Array]:
        """Returns whether all devices issued the same collectives, and whether all their messages were intact."""
        if not (may_diverge or self._has_checksums):
            return []
        status = Status(*self.compare(token).status)
        return [status.diverged == 0, status.damaged == 0]

    def _waits(self, token: Token) -> "_ReportedWaits":
        return _ReportedWaits(token.status, is_enabled=self.reports is not None and self._platform_name == "cpu")

    def _depart(self, primitives: Primitives, moves: list[tuple[Transfer, jax.Array]]) -> InFlight:
        return InFlight([self._move(primitives, transfer, block) for transfer, block in moves])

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


def _with_own_balance(loop: Callable[[Token], tuple[Token, T]], token: Token) -> tuple[Token, T]:
    """Runs a loop that makes no comparison. If it carried the balance, it would wait for all the messages in flight."""
    after, results = loop(token._replace(balance=jnp.zeros_like(token.balance)))
    return after._replace(balance=after.balance + token.balance), results


@dataclass
class _ReportedWaits:
    """Reports before and after each collective on a CPU, so that a blocked thread is not taken for one that waits."""

    status: jax.Array
    is_enabled: bool

    def run(self, collective: Collective, block: jax.Array) -> jax.Array:
        if not self.is_enabled:
            return collective(block)
        waiting = Status(*available_after(self.status, block))._replace(is_computing=False).posted()
        received = collective(available_after(block, waiting))
        self.status = Status(*available_after(waiting, received))._replace(is_computing=True).posted()
        return received

    def note(self, given: jax.Array, received: jax.Array) -> None:
        self.status = add_to_trail(self.status, given, received)


def is_mostly_padding(transfer: Transfer) -> bool:
    """Returns whether a standard collective would mostly carry padding, as for one row that is split 512 ways."""
    if transfer.kind not in (Kind.ALL_GATHER, Kind.ALL_TO_ALL, Kind.REDUCE_SCATTER):
        return False
    larger_end = max(math.prod(transfer.source_shape), math.prod(transfer.destination_shape))
    return collectives.staged_elements(transfer) > 2 * larger_end + SPARE_ELEMENTS

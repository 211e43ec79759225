"""Keeps collectives in the same order on every device, in the way that each platform needs.

On GPUs and TPUs, XLA fixes one schedule at compile time and all devices follow it. Nothing need be added, and XLA stays
free to overlap collectives with arithmetic.

On CPUs, XLA runs whatever is ready, so two devices can start independent collectives in opposite orders and deadlock.
An optimization barrier does not prevent that, because XLA drops barriers before it runs the program. So each collective
is made to depend on the data of the one before, through a flag that is always true:

    ready = (first_result[0] | 1) > 0           # true, but XLA does not work that out
    second_operand[0] = second_operand[0] if ready else 0

tests/backends/test_xla_ordering.py fails if XLA ever learns to fold the flag away.
"""

import functools
from typing import Protocol

import jax
import jax.numpy as jnp
from jax import lax


class Ordering(Protocol):
    """Expresses "this block must wait for that one" through a scalar boolean `ready` that is always true."""

    def after(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        """Returns a flag that is available once `ready` and `block` both are."""

    def gate(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        """Returns the same block, available only once `ready` is."""

    def together(self, ready: jax.Array, blocks: list[jax.Array]) -> tuple[jax.Array, list[jax.Array]]:
        """Returns the same blocks, none of which is available before all are."""


def ordering_for(platform_name: str) -> Ordering:
    """Returns the ordering that a platform needs."""
    return DataDependencies() if platform_name == "cpu" else StaticSchedule()


class StaticSchedule:
    """Adds nothing, for platforms on which all devices follow one schedule."""

    def after(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        return ready

    def gate(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        return block

    def together(self, ready: jax.Array, blocks: list[jax.Array]) -> tuple[jax.Array, list[jax.Array]]:
        return ready, lax.optimization_barrier(blocks)


class DataDependencies:
    """Orders collectives by data dependencies on one element of each block."""

    def after(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        if not block.size:
            return ready
        return ready & ((_first_element(block).real.astype(jnp.uint8) | 1) > 0).reshape(())

    def gate(self, ready: jax.Array, block: jax.Array) -> jax.Array:
        """Rewrites one element with itself. Selecting the whole block costs more, and has crashed XLA's simplifier."""
        if not block.size:
            return block
        first = _first_element(block)
        return lax.dynamic_update_slice(block, lax.select(ready, first, lax.full_like(first, 0)), [0] * block.ndim)

    def together(self, ready: jax.Array, blocks: list[jax.Array]) -> tuple[jax.Array, list[jax.Array]]:
        ready = functools.reduce(self.after, blocks, ready)
        return ready, [self.gate(ready, block) for block in blocks]


def available_after(block: jax.Array, other: jax.Array) -> jax.Array:
    """Returns the same block, which a CPU cannot have before it has `other`."""
    ordering = DataDependencies()
    return ordering.gate(ordering.after(jnp.ones((), bool), other), block)


def _first_element(block: jax.Array) -> jax.Array:
    return lax.slice(block, [0] * block.ndim, [1] * block.ndim)

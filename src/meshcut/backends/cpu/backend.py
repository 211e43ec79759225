"""What `engines.emit` needs from the native engine while it traces a per-device program."""

from collections.abc import Callable, Sequence

import jax

from meshcut.backends.cpu.hlo.ordering import placeholder
from meshcut.backends.cpu.kernels import KERNELS
from meshcut.backends.cpu.transport.ops import Collectives, Moves, Pending
from meshcut.backends.cpu.transport.streams import NativeStreams
from meshcut.sharding import Mesh
from meshcut.target import Target


class Backend(Collectives):
    """The rank and the transport's token are arguments of the executable, so one executable serves every device.

    Collectives already wait for every product before them (rewrite/order.py), so `after` is not needed.
    """

    def __init__(self, mesh: Mesh, target: Target, token: jax.Array, rank: jax.Array) -> None:
        super().__init__(mesh, target)
        self._first_token = token
        self._rank = rank
        self.streams = NativeStreams(self)

    def start(self) -> jax.Array:
        return self._first_token

    def rank(self) -> jax.Array:
        return self._rank

    def transfer(
        self, token: jax.Array, moves: Moves, after: Sequence[jax.Array] = (), when: jax.Array | bool = True
    ) -> tuple[jax.Array, list[jax.Array]]:
        return super().transfer(token, moves, [placeholder()], when)

    def begin(
        self, token: jax.Array, moves: Moves, after: Sequence[jax.Array] = (), when: jax.Array | bool = True
    ) -> tuple[jax.Array, Pending]:
        return super().begin(token, moves, [placeholder()], when)

    def finish(
        self, token: jax.Array, pending: Pending, after: Sequence[jax.Array] = ()
    ) -> tuple[jax.Array, list[jax.Array]]:
        return super().finish(token, pending, [placeholder()])

    def final_checks(self, token: jax.Array, may_diverge: bool) -> list[jax.Array]:
        """None are needed, since the transport checks every message against the collective that it arrives in."""
        return []

    def kernel(self, primitive_name: str) -> Callable[..., jax.Array] | None:
        return KERNELS.get(primitive_name)

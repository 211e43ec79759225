"""The CPU backend's implementation of `Collectives`, which `emit` uses while JAX traces a per-device program."""

from collections.abc import Callable, Sequence

import jax

from meshcut.backends.native.hlo.ordering import placeholder
from meshcut.backends.native.kernels import KERNELS
from meshcut.backends.native.transport.ops import Collectives, Moves, Pending
from meshcut.backends.native.transport.streams import NativeStreams
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh
from meshcut.spmd.program import agreement


class TransportCollectives(Collectives):
    """Traces collectives as calls into the C++ transport.

    The rank and the transport's token are arguments of the executable, so one executable serves every device. `after`
    is ignored, because hlo/ordering.py makes each collective wait for every matmul before it.
    """

    reports = None
    carries_transfers = repeats_exactly = False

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

    def agree(self, token: jax.Array, way: jax.Array, ways: int) -> jax.Array:
        """Issues a collective of its own for each way. Each header names it, and the receiver checks that."""
        transfer, dtype = agreement(self._mesh)

        def one_way() -> Callable[[jax.Array], jax.Array]:  # JAX would trace one function only once.
            return lambda token: self.transfer(token, [(transfer, self._rank.astype(dtype))])[0]

        return jax.lax.switch(way, [one_way() for _ in range(ways)], token)

    def final_checks(self, token: jax.Array, may_diverge: bool) -> list[jax.Array]:
        """Returns no checks, because the transport checks each message against the collective that it arrives in."""
        return []

    def kernel(self, primitive_name: str) -> Callable[..., jax.Array] | None:
        return KERNELS.get(primitive_name)

"""What `engines.emit` needs from the native engine while it traces a per-device program."""

from collections.abc import Callable

import jax

from meshcut.engines.native.collectives import Collectives
from meshcut.engines.native.kernels import KERNELS
from meshcut.layout import Links, Mesh


class Backend(Collectives):
    """The rank and the transport's token are arguments of the executable, so one executable serves every device."""

    def __init__(self, mesh: Mesh, links: Links, token: jax.Array, rank: jax.Array) -> None:
        super().__init__(mesh, links)
        self._first_token = token
        self._rank = rank

    def start(self) -> jax.Array:
        return self._first_token

    def rank(self) -> jax.Array:
        return self._rank

    def kernel(self, primitive_name: str) -> Callable[..., jax.Array] | None:
        return KERNELS.get(primitive_name)

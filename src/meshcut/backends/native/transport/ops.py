"""Traces transfers as XLA custom calls into the C++ transport.

XLA does not keep calls with side effects in order. So every call takes and returns the same small array, the token,
which makes them one chain. The token is an argument of the executable, and its value names the worker's `Transport`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut import _transport
from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.hlo.ordering import placeholder
from meshcut.backends.native.transport.message_plan import bucket_key, scratch_bytes
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Transfer

Moves = Sequence[tuple[Transfer, jax.Array]]

TOKEN = jax.ShapeDtypeStruct((1,), np.int32)

for _name, _handler in _transport.ffi_targets().items():
    jax.ffi.register_ffi_target(_name, _handler, platform="cpu")


@dataclass(frozen=True)
class Pending:
    """The sources, destinations and scratch of a background collective. Nothing may touch them before `finish`."""

    buffers: list[jax.Array]


class Collectives:
    """Traces the collectives of one function, and keeps a list of their buckets.

    Each call is ordered after the arrays in `after`, but does not read them. If `when` is false, which it must then be
    on all devices, nothing moves and the results may hold anything.
    """

    def __init__(self, mesh: Mesh, target: Target):
        self._mesh, self._target = mesh, target
        self._buckets: list[Bucket] = []

    @property
    def buckets(self) -> tuple[Bucket, ...]:
        """The buckets that have been traced so far. A worker must load them before it runs the function."""
        return tuple(self._buckets)

    def transfer(
        self, token: jax.Array, moves: Moves, after: Sequence[jax.Array] = (), when: jax.Array | bool = True
    ) -> tuple[jax.Array, list[jax.Array]]:
        """Moves the blocks on the calling thread, and returns the new token and the destination blocks."""
        sources = [block for _, block in moves]
        made, attributes = self._record(moves, background=False)
        token, *destinations, _ = token_call(
            "meshcut_transfer", [token], [*sources, jnp.asarray(when), *after], made, attributes
        )
        return token, destinations

    def half(
        self, side: str, token: jax.Array, moves: Moves, after: Sequence[jax.Array], when: jax.Array | bool
    ) -> tuple[jax.Array, list[jax.Array]]:
        """Does only the "send" or the "receive" of a transfer. Here `when` may differ from device to device."""
        made, attributes = self._record(moves, background=False)
        attributes["site"] = np.uint32(self._buckets.index(self._buckets[-1]))  # Both halves must name the same.
        operands = [*(block for _, block in moves), jnp.asarray(when), placeholder()]
        token, *destinations, _ = token_call(f"meshcut_{side}", [token], operands, made, attributes)
        return token, destinations

    def begin(
        self, token: jax.Array, moves: Moves, after: Sequence[jax.Array] = (), when: jax.Array | bool = True
    ) -> tuple[jax.Array, Pending]:
        """Hands a bucket to the background thread. `finish` must follow within the same loop iteration or branch."""
        sources = [block for _, block in moves]
        made, attributes = self._record(moves, background=True)
        # The sources pass through the call, so that XLA neither frees nor overwrites them before `finish`.
        token, *buffers = token_call("meshcut_begin", [token, *sources], [jnp.asarray(when), *after], made, attributes)
        return token, Pending(buffers)

    def finish(
        self, token: jax.Array, pending: Pending, after: Sequence[jax.Array] = ()
    ) -> tuple[jax.Array, list[jax.Array]]:
        """Waits for a collective that `begin` started, and returns the new token and the destination blocks."""
        token, *buffers = token_call("meshcut_finish", [token, *pending.buffers], after, [], {})
        return token, buffers[len(buffers) // 2 : -1]

    def rejoin(self, token: jax.Array) -> jax.Array:
        """Numbers the foreground's collectives afresh, so that devices which skipped some agree with the others."""
        return token_call("meshcut_rejoin", [token], [placeholder()], [], {})[0]

    def _record(self, moves: Moves, background: bool) -> tuple[list[jax.ShapeDtypeStruct], dict[str, np.generic]]:
        """Adds the moves as a bucket. Returns the types of the call's new buffers, and the attributes that name it."""
        for transfer, block in moves:
            if block.shape != transfer.source_shape:
                raise ValueError(
                    f"A block of {transfer.source.describe(transfer.shape)} cannot have shape {block.shape}"
                )
        bucket = Bucket(tuple(Move(transfer, block.dtype.name) for transfer, block in moves), background)
        site = self.add(bucket)
        destinations = [jax.ShapeDtypeStruct(transfer.destination_shape, block.dtype) for transfer, block in moves]
        scratch = jax.ShapeDtypeStruct((self.scratch_bytes(bucket),), np.uint8)
        return [*destinations, scratch], {"key": np.uint64(bucket_key(bucket)), "site": site}

    def add(self, bucket: Bucket) -> np.uint32:
        """Appends a bucket to `buckets`, and returns its index, which is the number of its call site."""
        for move in bucket.moves:
            _check_dtype(move.transfer, np.dtype(move.dtype))
        self._buckets.append(bucket)
        return np.uint32(len(self._buckets) - 1)

    def scratch_bytes(self, bucket: Bucket) -> int:
        """Returns the size of a bucket's scratch buffer on this mesh."""
        return scratch_bytes(bucket, self._mesh, self._target)


def _check_dtype(transfer: Transfer, dtype: np.dtype) -> None:
    packed = jax.dtypes.itemsize_bits(dtype) < 8 and dtype != np.bool_
    if packed or (transfer.reduced and not _transport.can_reduce(dtype.name, transfer.source.reduce_op.value)):
        raise BadInput(
            f"The native engine cannot {'move' if packed else 'reduce'} {dtype.name}"
            f"{transfer.source.describe(transfer.shape)} between devices. Convert it to a wider type first."
        )


def token_call(
    handler: str,
    through: Sequence[jax.Array],
    operands: Sequence[jax.Array],
    made: Sequence[jax.ShapeDtypeStruct],
    attributes: Mapping[str, Any],
) -> Sequence[jax.Array]:
    """Traces a custom call. Its results are the arrays of `through`, in the same memory, and then those of `made`."""
    results = [*(jax.ShapeDtypeStruct(array.shape, array.dtype) for array in through), *made]
    aliases = {index: index for index in range(len(through))}
    call = jax.ffi.ffi_call(handler, results, has_side_effect=True, input_output_aliases=aliases)
    return call(*through, *operands, **attributes)

"""The traced side of the transport: transfers as XLA custom calls.

XLA does not keep calls with side effects in order. So every call takes and returns the same small array, the token,
which makes them one chain. The token is an argument of the executable, and its value names the worker's Transport.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut import _transport
from meshcut.backends.cpu.transport.message_plan import bucket_key, scratch_bytes
from meshcut.backends.executable import Bucket, Move
from meshcut.errors import BadInput
from meshcut.sharding import Mesh, Transfer
from meshcut.target import Target

Moves = Sequence[tuple[Transfer, jax.Array]]

TOKEN = jax.ShapeDtypeStruct((1,), np.int32)

for _name, _handler in _transport.ffi_targets().items():
    jax.ffi.register_ffi_target(_name, _handler, platform="cpu")


@dataclass(frozen=True)
class Pending:
    """The buffers of a bucket that is on its way: sources, targets and scratch. Nothing else may touch them."""

    buffers: list[jax.Array]


class Collectives:
    """Traces the collectives of one function. Each call waits for the arrays in `after`, and does not read them.

    If `when` is false, which it must then be on all devices, nothing moves and the results may hold anything.
    """

    def __init__(self, mesh: Mesh, target: Target):
        self._mesh, self._links = mesh, target
        self._buckets: list[Bucket] = []

    @property
    def buckets(self) -> tuple[Bucket, ...]:
        """What has been traced so far. A worker must load these before it runs the function."""
        return tuple(self._buckets)

    def transfer(
        self, token: jax.Array, moves: Moves, after: Sequence[jax.Array] = (), when: jax.Array | bool = True
    ) -> tuple[jax.Array, list[jax.Array]]:
        sources = [block for _, block in moves]
        made, attributes = self._record(moves, background=False)
        token, *targets, _ = token_call(
            "meshcut_transfer", [token], [*sources, jnp.asarray(when), *after], made, attributes
        )
        return token, targets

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
        token, *buffers = token_call("meshcut_finish", [token, *pending.buffers], after, [], {})
        return token, buffers[len(buffers) // 2 : -1]

    def _record(self, moves: Moves, background: bool) -> tuple[list[jax.ShapeDtypeStruct], dict[str, np.generic]]:
        """Notes the bucket. Returns the buffers that its call makes, and the attributes that name it."""
        for transfer, block in moves:
            if block.shape != transfer.source_shape:
                raise ValueError(
                    f"A block of {transfer.source.describe(transfer.shape)} cannot have shape {block.shape}"
                )
        bucket = Bucket(tuple(Move(transfer, block.dtype.name) for transfer, block in moves), background)
        site = self.add(bucket)
        targets = [jax.ShapeDtypeStruct(transfer.destination_shape, block.dtype) for transfer, block in moves]
        scratch = jax.ShapeDtypeStruct((self.scratch_bytes(bucket),), np.uint8)
        return [*targets, scratch], {"key": np.uint64(bucket_key(bucket)), "site": site}

    def add(self, bucket: Bucket) -> np.uint32:
        """Returns its site, which is its place among `buckets`."""
        for move in bucket.moves:
            _check_dtype(move.transfer, np.dtype(move.dtype))
        self._buckets.append(bucket)
        return np.uint32(len(self._buckets) - 1)

    def scratch_bytes(self, bucket: Bucket) -> int:
        return scratch_bytes(bucket, self._mesh, self._links)


def _check_dtype(transfer: Transfer, dtype: np.dtype) -> None:
    packed = jax.dtypes.itemsize_bits(dtype) < 8 and dtype != np.bool_
    if packed or (transfer.reduced and not _transport.can_combine(dtype.name, transfer.source.reduce_op.value)):
        raise BadInput(
            f"The native engine cannot {'move' if packed else 'reduce'} {dtype.name}"
            f"{transfer.source.describe(transfer.shape)} between devices. Convert it to a wider type first."
        )


def token_call(
    target: str,
    through: Sequence[jax.Array],
    operands: Sequence[jax.Array],
    made: Sequence[jax.ShapeDtypeStruct],
    attributes: Mapping[str, Any],
) -> Sequence[jax.Array]:
    """Returns the arrays of `through`, in the same memory, followed by those that the call makes."""
    results = [*(jax.ShapeDtypeStruct(array.shape, array.dtype) for array in through), *made]
    aliases = {index: index for index in range(len(through))}
    call = jax.ffi.ffi_call(target, results, has_side_effect=True, input_output_aliases=aliases)
    return call(*through, *operands, **attributes)

"""The traced side of streams (native/transport/stream.h). Each slab is a background collective of its own."""

from collections.abc import Sequence
from typing import NamedTuple

import jax
import numpy as np

from meshcut.backends.cpu.hlo.ordering import placeholder
from meshcut.backends.cpu.transport.message_plan import SCRATCH_ALIGNMENT_BYTES, bucket_key
from meshcut.backends.cpu.transport.ops import Collectives, token_call
from meshcut.backends.executable import Bucket, Move
from meshcut.sharding.mesh import ceil_div
from meshcut.spmd import Stream


class Opened(NamedTuple):
    site: np.uint32
    buffers: list[jax.Array]
    """Sources, targets and scratch. Nothing else may touch them until the stream is closed."""

    @property
    def targets(self) -> list[jax.Array]:
        return self.buffers[len(self.buffers) // 2 : -1]


class NativeStreams:
    def __init__(self, collectives: Collectives):
        self._collectives = collectives

    def open_stream(self, token: jax.Array, stream: Stream, sources: Sequence[jax.Array]) -> tuple[jax.Array, Opened]:
        buckets = [Bucket(tuple(Move(each, dtype.name) for each, dtype in moves), True) for moves in stream.buckets]
        site, *_ = [self._collectives.add(bucket) for bucket in buckets]
        table, scratch_total = [], 0
        for bucket, slab in zip(buckets, stream.slabs, strict=True):
            scratch_bytes = self._collectives.scratch_bytes(bucket)
            table.append((bucket_key(bucket), slab.start, len(slab), scratch_total, scratch_bytes))
            scratch_total += ceil_div(scratch_bytes, SCRATCH_ALIGNMENT_BYTES) * SCRATCH_ALIGNMENT_BYTES
        made = [jax.ShapeDtypeStruct(*each.block_type) for each in (*stream.operands[len(sources) :], *stream.results)]
        made.append(jax.ShapeDtypeStruct((scratch_total,), np.uint8))
        attributes = {"site": site, "table": np.array(table, np.int64).ravel(), "leaves": stream.is_outgoing}
        token, *buffers = token_call("meshcut_open_stream", [token, *sources], [placeholder()], made, attributes)
        return token, Opened(site, buffers)

    def take(self, token: jax.Array, opened: Opened, row: jax.Array) -> tuple[jax.Array, list[jax.Array]]:
        made = [jax.ShapeDtypeStruct(target.shape[1:], target.dtype) for target in opened.targets]
        token, *rows = token_call("meshcut_take", [token], [row, placeholder()], made, {"site": opened.site})
        return token, rows

    def give(self, token: jax.Array, opened: Opened, row: jax.Array, rows: Sequence[jax.Array]) -> jax.Array:
        return token_call("meshcut_give", [token], [*rows, row, placeholder()], [], {"site": opened.site})[0]

    def close_stream(self, token: jax.Array, opened: Opened) -> tuple[jax.Array, list[jax.Array]]:
        through = [token, *opened.buffers]
        token, *buffers = token_call("meshcut_close_stream", through, [placeholder()], [], {"site": opened.site})
        return token, opened._replace(buffers=buffers).targets

"""Traces streams as XLA custom calls into the C++ transport.

A stream moves stacked arrays in slabs of rows while a loop reads or fills them, one row in each trip. Each slab is a
background collective of its own. native/transport/stream.h has the other half, and an example.
"""

from collections.abc import Sequence
from typing import NamedTuple

import jax
import numpy as np

from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.hlo.ordering import placeholder
from meshcut.backends.native.transport.message_plan import SCRATCH_ALIGNMENT_BYTES, bucket_key
from meshcut.backends.native.transport.ops import Collectives, token_call
from meshcut.sharding.mesh import ceil_div
from meshcut.spmd import Stream


class OpenStream(NamedTuple):
    """A stream between `open_stream` and `close_stream`. `site` is the call site of its first slab."""

    site: np.uint32
    buffers: list[jax.Array]
    """The sources, the destinations and the scratch buffer. Nothing may touch them until the stream is closed."""

    @property
    def destinations(self) -> list[jax.Array]:
        """The stacks that the stream fills."""
        return self.buffers[len(self.buffers) // 2 : -1]


class NativeStreams:
    """Implements the stream operations that `backends.emit_streams` needs. Each takes and returns the token."""

    def __init__(self, collectives: Collectives):
        self._collectives = collectives

    def open_stream(
        self, token: jax.Array, stream: Stream, sources: Sequence[jax.Array]
    ) -> tuple[jax.Array, OpenStream]:
        """Allocates the stacks. An incoming stream also starts sending `sources` at once."""
        buckets = [Bucket(tuple(Move(each, dtype.name) for each, dtype in moves), True) for moves in stream.buckets]
        site, *_ = [self._collectives.add(bucket) for bucket in buckets]
        table, scratch_total = [], 0
        for bucket, slab in zip(buckets, stream.slabs, strict=True):
            scratch_bytes = self._collectives.scratch_bytes(bucket)
            table.append((bucket_key(bucket), slab.start, len(slab), scratch_total, scratch_bytes))
            scratch_total += ceil_div(scratch_bytes, SCRATCH_ALIGNMENT_BYTES) * SCRATCH_ALIGNMENT_BYTES
        made = [jax.ShapeDtypeStruct(*each.block_type) for each in stream.operands[len(sources) :]]
        ends = zip(stream.operands, stream.results, strict=True)
        made += [jax.ShapeDtypeStruct(new.block_type.shape, old.type.dtype) for old, new in ends]
        made.append(jax.ShapeDtypeStruct((scratch_total,), np.uint8))
        attributes = {"site": site, "table": np.array(table, np.int64).ravel(), "is_outgoing": stream.is_outgoing}
        token, *buffers = token_call("meshcut_open_stream", [token, *sources], [placeholder()], made, attributes)
        return token, OpenStream(site, buffers)

    def take(self, token: jax.Array, opened: OpenStream, row: jax.Array) -> tuple[jax.Array, list[jax.Array]]:
        """Returns one row of each destination, once its slab has arrived."""
        made = [jax.ShapeDtypeStruct(stack.shape[1:], stack.dtype) for stack in opened.destinations]
        token, *rows = token_call("meshcut_take", [token], [row, placeholder()], made, {"site": opened.site})
        return token, rows

    def give(self, token: jax.Array, opened: OpenStream, row: jax.Array, rows: Sequence[jax.Array]) -> jax.Array:
        """Stores one row of each source. A slab is sent as soon as it is full."""
        return token_call("meshcut_give", [token], [*rows, row, placeholder()], [], {"site": opened.site})[0]

    def close_stream(self, token: jax.Array, opened: OpenStream) -> tuple[jax.Array, list[jax.Array]]:
        """Waits for every slab, and returns the destination stacks."""
        through = [token, *opened.buffers]
        token, *buffers = token_call("meshcut_close_stream", through, [placeholder()], [], {"site": opened.site})
        return token, opened._replace(buffers=buffers).destinations

"""A frame is a four-byte length and a MessagePack message of a declared type. Nothing else is ever decoded."""

import functools
import struct
from typing import Any

import msgspec

MAX_FRAME_BYTES = 1 << 30
"""Room for a compiled program. Only peers that have proved the secret get to send a length at all."""

LENGTH = struct.Struct("<I")


class ChannelClosed(ConnectionError):
    """The peer has gone, never proved the secret, or sent something that is not a message."""


class WrongSecret(ChannelClosed):
    """The server that answered belongs to a job with another secret."""


def encode(message: Any) -> bytearray:
    frame = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, frame, LENGTH.size)
    size = len(frame) - LENGTH.size
    if size > MAX_FRAME_BYTES:
        raise ValueError(f"A {type(message).__name__} of {size} bytes is over the limit of {MAX_FRAME_BYTES}.")
    LENGTH.pack_into(frame, 0, size)
    return frame


def body_bytes(prefix: bytes | bytearray) -> int:
    (size,) = LENGTH.unpack(prefix)
    if size > MAX_FRAME_BYTES:
        raise ChannelClosed(f"the peer announced a frame of {size} bytes")
    return size


def decode(body: bytes | bytearray, incoming: Any) -> Any:
    try:
        return _decoder(incoming).decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ChannelClosed(f"the peer sent a bad message ({error}); does it run the same Meshcut version?") from None


@functools.cache
def _decoder(incoming: Any) -> msgspec.msgpack.Decoder:
    return msgspec.msgpack.Decoder(incoming)

"""Encodes messages as frames, which are a four-byte length followed by MessagePack.

A frame is decoded only as the type that the receiver declared, so that a peer cannot make it build arbitrary objects.
"""

import functools
import struct
from typing import Any

import msgspec

MAX_FRAME_BYTES = 1 << 30
"""The limit has room for a worker's arrays. Only a peer that has proved the secret can send a length at all."""

LENGTH = struct.Struct("<I")


class ChannelClosed(ConnectionError):
    """The peer has gone, never proved the secret, or sent something that is not a message."""


class WrongSecret(ChannelClosed):
    """The server that answered belongs to a job with another secret."""


def encode(message: Any) -> bytearray:
    """Returns the frame of a message."""
    frame = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, frame, LENGTH.size)
    size = len(frame) - LENGTH.size
    if size > MAX_FRAME_BYTES:
        raise ValueError(f"A {type(message).__name__} of {size} bytes is over the limit of {MAX_FRAME_BYTES}.")
    LENGTH.pack_into(frame, 0, size)
    return frame


def body_bytes(prefix: bytes | bytearray) -> int:
    """Returns the length that a frame's first four bytes announce, or raises `ChannelClosed` if it is too large."""
    (size,) = LENGTH.unpack(prefix)
    if size > MAX_FRAME_BYTES:
        raise ChannelClosed(f"the peer announced a frame of {size} bytes")
    return int(size)


def decode(body: bytes | bytearray, incoming: Any) -> Any:
    """Decodes a frame's body as the type `incoming`, or raises `ChannelClosed`."""
    try:
        return _decoder(incoming).decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ChannelClosed(f"the peer sent a bad message ({error}); does it run the same Meshcut version?") from None


@functools.cache
def _decoder(incoming: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(incoming)

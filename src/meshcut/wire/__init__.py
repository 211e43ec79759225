"""Typed, bounded messages between processes that know a job's secret."""

from meshcut.wire.address import LOOPBACK, Address
from meshcut.wire.blocking import BlockingChannel, connect_blocking
from meshcut.wire.channel import Channel, adopt, connect
from meshcut.wire.frames import ChannelClosed
from meshcut.wire.secret import Secret
from meshcut.wire.server import Server, listen

__all__ = [
    "LOOPBACK",
    "Address",
    "BlockingChannel",
    "Channel",
    "ChannelClosed",
    "Secret",
    "Server",
    "adopt",
    "connect",
    "connect_blocking",
    "listen",
]

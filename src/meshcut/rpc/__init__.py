"""Typed, bounded messages between processes that know a job's secret."""

from meshcut.rpc.address import LOOPBACK, Address
from meshcut.rpc.blocking import BlockingChannel, connect_blocking
from meshcut.rpc.channel import Channel, adopt, connect
from meshcut.rpc.frames import ChannelClosed, WrongSecret
from meshcut.rpc.secret import Secret
from meshcut.rpc.server import Server, listen

__all__ = [
    "LOOPBACK",
    "Address",
    "BlockingChannel",
    "Channel",
    "ChannelClosed",
    "Secret",
    "Server",
    "WrongSecret",
    "adopt",
    "connect",
    "connect_blocking",
    "listen",
]

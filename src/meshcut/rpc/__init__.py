"""Carries typed messages of bounded size between processes that know a job's secret.

Everything between machines travels this way, except the arrays of collectives. A connection is mutual TLS (`secret`),
which also detects any damaged byte, and it carries length-prefixed MessagePack (`frames`). `listen` and `connect` work
on an asyncio loop, and `connect_blocking` works without one.
"""

from meshcut.rpc.address import LOOPBACK, Address
from meshcut.rpc.blocking import BlockingChannel, connect_blocking
from meshcut.rpc.channel import Channel, adopt, connect
from meshcut.rpc.frames import ChannelClosed, WrongSecret
from meshcut.rpc.redundant import RedundantChannel
from meshcut.rpc.secret import Secret
from meshcut.rpc.server import Server, listen, serving_on_a_thread

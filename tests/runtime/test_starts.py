"""What every machine needs as a generation starts crosses each connection once, and arrives whole."""

import asyncio
import contextlib
import os
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits import Commit, Machine, Placement, Save
from meshcut.rpc import frames
from meshcut.runtime.config import FetchCommits
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.services.downloads import (
    MOST_BRIEF_COMMITS,
    AskCommits,
    CommitsAsker,
    Downloads,
    KeptCommits,
    narrow,
    pack_commits,
)
from meshcut.runtime.services.starts import PackedStart, StartReceiver, StartSender


class Connection:
    def __init__(self):
        self.bytes, self.received, self._receiver = 0, [], StartReceiver()

    def send(self, message):
        self.bytes += len(frame := frames.encode(message))
        restored = self._receiver.restore(frames.decode(frame[frames.LENGTH.size :], m.FromCoordinator | PackedStart))
        self.received += [restored] if restored else []


def assignment(generation):
    start = m.Start(0, None, None, tuple(map(Random(generation).randbytes, [8] * 4096)))
    return m.Assignment(generation, 1, 9.0, 0.0, "program", (0,), m.Grant(2, (), 0, 0), start)


def test_a_start_is_sent_once_on_each_connection_and_only_with_its_own_generation():
    sender, old, new = StartSender(), Connection(), Connection()

    def send(connection, message):
        before = connection.bytes
        sender.send(mock.Mock(routes=lambda: [connection], send=connection.send), message)
        assert connection.received.pop() == message and not connection.received
        return connection.bytes - before

    assert send(old, assignment(1)) > 10_000
    assert send(old, assignment(1)) < 1000
    assert send(new, assignment(1)) > 10_000
    send(old, replace(assignment(1), grant=None, start=None))
    send(old, replace(assignment(2), start=None))
    send(old, m.StandingBy())
    assert send(old, assignment(3)) > 10_000


def test_a_recovery_sends_only_the_addresses_that_have_changed():
    sender, old, new = StartSender(), Connection(), Connection()
    endpoints = [b"machine %d, worker %b" % (rank // 8, os.urandom(8)) + b"." * 60 for rank in range(4096)]
    for generation, connections in enumerate([[old], [old], [old, new]], start=1):
        endpoints[generation * 800 : generation * 800 + 8] = [os.urandom(90) for _ in range(8)]
        message, before = replace(assignment(generation), start=m.Start(0, None, None, tuple(endpoints))), old.bytes
        sender.send(mock.Mock(routes=connections.copy), message)
        assert all(each.received[-1] == message for each in connections)
    assert old.bytes - before < 2000 and new.bytes > 32_000


def test_the_kept_commits_arrive_with_their_placements_although_equal_ones_are_sent_once():
    old, new = (Placement((Machine(name * 1000, rpc.Address(), (0,)),)) for name in "ab")
    kept = [(Commit.of(Save(1, step), [step]), written) for step, written in enumerate([new, new, new, old, old, None])]
    secret, parts = rpc.Secret.generate(), pack_commits(kept)

    async def answer(channel):
        await channel.receive()
        for part in parts:
            channel.send(part)

    async def fetch():
        with contextlib.closing(await rpc.listen(rpc.Address(), secret, FetchCommits, answer)) as server:
            return await CommitsAsker([server.address], secret, m.Timing(), {}).fetch(0)

    assert [(part.commit, part.written) for part in asyncio.run(fetch()) if part.commit] == kept
    assert sum(map(len, map(frames.encode, parts))) < 4000


@pytest.mark.parametrize("ranks", [(), (0, 9, 4095)])
def test_a_machine_gets_only_its_ranks_checksums_unless_a_commit_is_of_another_mesh(ranks):
    new, old = Commit.of(Save(2, 9), range(2**63, 2**63 + 4096)), Commit.of(Save(1, 5), [7, 8])
    secret, sent = rpc.Secret.generate(), []

    async def answer(channel):
        request = await channel.receive()
        for part in pack_commits([(new, None), (old, None)]):
            sent.append(narrow(part, request))
            channel.send(sent[-1])

    async def fetch():
        with contextlib.closing(await rpc.listen(rpc.Address(), secret, FetchCommits, answer)) as server:
            return await CommitsAsker([server.address], secret, m.Timing(), {}).fetch(0, FetchCommits(ranks, 4096))

    first, second, _ = asyncio.run(fetch())
    assert first.commit.shards == {rank: new.shards[rank] for rank in ranks} and second.commit == old
    assert len(frames.encode(sent)) < 1000


@pytest.mark.parametrize(
    ("count", "name_bytes", "dials"), [(3, 10, 0), (MOST_BRIEF_COMMITS + 1, 10, 1), (3, 200_000, 1)]
)
def test_the_kept_commits_come_on_the_control_connection_unless_they_are_long(count, name_bytes, dials):
    written = Placement((Machine(os.urandom(name_bytes).hex(), rpc.Address(), (0,)),))
    kept, secret, requests = (
        [(Commit.of(Save(1, step), [step]), written) for step in range(count)],
        rpc.Secret.generate(),
        [],
    )
    setup = mock.Mock(config=mock.Mock(timing=m.Timing()), storage=mock.Mock(kept_commits=lambda _: kept))
    downloads = Downloads(setup)

    async def answer(channel):
        async for request in channel:
            requests.append(type(request))
            await (downloads.answer if isinstance(request, AskCommits) else downloads.send_commits)(
                channel, request, None
            )

    async def fetch():
        with contextlib.closing(await rpc.listen(rpc.Address(), secret, FetchCommits | AskCommits, answer)) as server:
            control = await rpc.connect(server.address, secret, KeptCommits)
            asker = CommitsAsker([server.address], secret, m.Timing(silence_s=60), {0: control})
            fetching = asyncio.create_task(asker.fetch(0))
            asker.hear(await control.receive())
            return await fetching

    assert [(part.commit, part.written) for part in asyncio.run(fetch()) if part.commit] == kept
    assert requests == [AskCommits, *[FetchCommits] * dials]

import asyncio
import contextlib
import gc
import os
import socket
import ssl
import tracemalloc
from unittest import mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshcut import rpc
from meshcut.errors import BadInput
from meshcut.rpc import frames, server
from meshcut.rpc.secret import tls_context

SECRET = rpc.Secret.generate()


class Note(msgspec.Struct, tag=True):
    text: str
    bulk: bytes = b""


class Other(msgspec.Struct, tag=True):
    number: int


@contextlib.asynccontextmanager
async def echo_server():
    heard = []

    async def echo(channel):
        heard.append("connected")
        async for message in channel:
            heard.append(message)
            channel.send(message)

    listening = await rpc.listen(rpc.Address(), SECRET, Note, echo)
    with contextlib.closing(listening):
        yield listening.address, heard


async def assert_echoes(channel, note):
    channel.send(note)
    assert await channel.receive() == note


async def read_until_dropped(reader):
    with contextlib.suppress(OSError):
        await reader.read()


def test_messages_and_bulk_go_both_ways_on_loopback():
    async def main():
        async with echo_server() as (address, _):
            assert address.host == "127.0.0.1"
            channel = await rpc.connect(address, rpc.Secret.of(SECRET.key), Note)
            await assert_echoes(channel, Note("big", os.urandom(5_000_000)))
            blocking = await asyncio.to_thread(rpc.connect_blocking, address, SECRET, Note, 60)
            blocking.send(Note("from a thread"))
            assert await asyncio.to_thread(blocking.receive) == Note("from a thread")

    asyncio.run(main())


def test_a_client_refuses_a_server_with_another_secret():
    async def main():
        async with echo_server() as (address, heard):
            with pytest.raises(rpc.WrongSecret, match="different secret"):
                await rpc.connect(address, rpc.Secret.generate(), Note)
            assert not heard

    asyncio.run(main())


@pytest.mark.parametrize("has_certificate", [False, True])
def test_a_server_refuses_a_client_that_trusts_it_but_lacks_the_secret(has_certificate):
    context = tls_context(rpc.Secret.generate(), server=False) if has_certificate else ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE

    async def main():
        async with echo_server() as (address, heard):
            reader, writer = await asyncio.open_connection(*address, ssl=context)
            writer.write(frames.encode(Note("let me in")))
            await read_until_dropped(reader)
            assert not heard

    asyncio.run(main())


def test_a_recorded_connection_shows_nothing_and_cannot_be_replayed():
    recorded = bytearray()

    async def pipe(reader, writer, record):
        while data := await reader.read(65536):
            record += data
            writer.write(data)

    async def main():
        async with echo_server() as (address, heard):

            async def tap(reader, writer):
                far_reader, far_writer = await asyncio.open_connection(*address)
                await asyncio.gather(pipe(reader, far_writer, recorded), pipe(far_reader, writer, bytearray()))

            proxy = await asyncio.start_server(tap, "127.0.0.1", 0)
            channel = await rpc.connect(rpc.Address(*proxy.sockets[0].getsockname()), SECRET, Note)
            await assert_echoes(channel, Note("confidential"))
            assert len(recorded) > len(frames.encode(Note("confidential")))
            assert b"confidential" not in recorded and SECRET.key not in recorded

            reader, writer = await asyncio.open_connection(*address)
            writer.write(recorded)
            await read_until_dropped(reader)
            assert heard == ["connected", Note("confidential")]

    asyncio.run(main())


def test_garbage_and_idle_strangers_disturb_nobody_and_are_bounded(monkeypatch):
    monkeypatch.setattr(server, "MAX_UNPROVEN", 20)

    async def main():
        async with echo_server() as (address, heard):
            early = await rpc.connect(address, SECRET, Note)
            await assert_echoes(early, Note("before"))
            strangers = [await asyncio.open_connection(*address) for _ in range(100)]
            for _, writer in strangers[::4]:
                writer.write(os.urandom(1000))
            await assert_echoes(await rpc.connect(address, SECRET, Note), Note("late"))
            await assert_echoes(early, Note("after"))
            async with asyncio.timeout(server.HANDSHAKE_TIMEOUT_S / 2):
                await asyncio.gather(*(read_until_dropped(reader) for reader, _ in strangers[:60]))
            assert heard.count("connected") == 2

    asyncio.run(main())


def test_silent_strangers_are_given_no_handshake_and_push_none_out(monkeypatch):
    """Each handshake has a buffer of 256 KiB, and setting up thousands keeps real peers waiting."""
    monkeypatch.setattr(server, "MAX_UNPROVEN", 20)
    monkeypatch.setattr(server, "HANDSHAKE_TIMEOUT_S", 600)

    async def main():
        async with echo_server() as (address, _):
            loop = asyncio.get_running_loop()
            begin = mock.Mock(wraps=loop.connect_accepted_socket)
            monkeypatch.setattr(loop, "connect_accepted_socket", begin)
            slow_reader, slow_writer = await asyncio.open_connection(*address)
            slow_writer.write(b"\x16")
            while not begin.called:
                await asyncio.sleep(0.01)
            strangers = [await asyncio.open_connection(*address) for _ in range(100)]
            await asyncio.gather(*(read_until_dropped(reader) for reader, _ in strangers[:80]))
            for _, writer in strangers:
                writer.close()
            await assert_echoes(await rpc.connect(address, SECRET, Note), Note("late"))
            assert begin.call_count == 2 and not slow_reader.at_eof()

    asyncio.run(main())


def test_a_flood_of_handshakes_is_shed_and_a_real_peer_in_its_midst_is_not(monkeypatch):
    """The flood is queued before the server gets a turn. Serving it all would keep the peer waiting."""
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls_context(rpc.Secret.generate(), server=False).wrap_bio(ssl.MemoryBIO(), hello).do_handshake()

    async def main():
        async with echo_server() as (address, _):
            loop = asyncio.get_running_loop()
            monkeypatch.setattr(loop, "connect_accepted_socket", begin := mock.Mock(wraps=loop.connect_accepted_socket))

            def flood(greeting):
                for _ in range(200):
                    strangers.enter_context(socket.create_connection(address)).sendall(greeting)

            with contextlib.ExitStack() as strangers:
                flood(greeting := hello.read())
                peer = asyncio.create_task(rpc.connect(address, SECRET, Note, timeout_s=60))
                for _ in range(10):
                    await asyncio.sleep(0)
                flood(greeting)
                await assert_echoes(await peer, Note("in the midst"))
                assert begin.call_count < 50

    asyncio.run(main())


def test_a_failed_handshakes_buffers_are_freed_at_once():
    """A process with a large heap may not collect cycles until thousands of them have piled up."""

    def count_buffers():
        return sum(type(each) is asyncio.sslproto.SSLProtocol for each in gc.get_objects())

    async def main():
        async with echo_server() as (address, _):
            before = count_buffers()
            for _ in range(40):
                reader, writer = await asyncio.open_connection(*address)
                writer.write(bytes(100))
                await read_until_dropped(reader)
            assert count_buffers() - before < 10

    gc.disable()
    try:
        asyncio.run(main())
    finally:
        gc.enable()


def test_a_silent_stranger_is_dropped_in_the_end(monkeypatch):
    monkeypatch.setattr(server, "HANDSHAKE_TIMEOUT_S", 0.1)

    async def main():
        async with echo_server() as (address, _), asyncio.timeout(60):
            reader, _writer = await asyncio.open_connection(*address)
            await read_until_dropped(reader)

    asyncio.run(main())


@pytest.mark.parametrize("frame", [frames.encode(Other(1)), b"\xff\xff\xff\xff", b"\x01\x00\x00\x00\xc1"])
def test_a_bad_frame_closes_the_channel(frame):
    async def main():
        near, far = socket.socketpair()
        channel = await rpc.adopt(near, Note)
        far.sendall(frame)
        with pytest.raises(rpc.ChannelClosed):
            await channel.receive()
        assert channel.closed
        channel.send(Note("ignored"))

    asyncio.run(main())


def test_a_cancelled_receive_keeps_its_place():
    async def main():
        near, far = socket.socketpair()
        channel = await rpc.adopt(near, Note)
        frame = frames.encode(Note("in two halves"))
        far.sendall(frame[:9])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(channel.receive(), 0.05)
        far.sendall(frame[9:])
        assert await channel.receive() == Note("in two halves")

    asyncio.run(main())


def test_closed_connections_hold_no_buffers_while_they_linger():
    async def main():
        async with echo_server() as (address, _):
            tracemalloc.start()
            for _ in range(40):
                with contextlib.closing(await rpc.connect(address, SECRET, Note)) as channel:
                    await assert_echoes(channel, Note("once"))
            gc.collect()
            held, _ = tracemalloc.get_traced_memory()
            tracemalloc.stop()
            assert held < 4e6  # Each end of a connection has a buffer of 256 kB.

    asyncio.run(main())


def test_a_closed_connection_whose_peer_does_not_read_is_dropped(monkeypatch):
    monkeypatch.setattr("meshcut.rpc.channel.LINGER_S", 0.05)

    async def main():
        listening = await rpc.listen(rpc.Address(), SECRET, Note, lambda _: asyncio.Event().wait())
        with contextlib.closing(listening):
            channel = await rpc.connect(listening.address, SECRET, Note)
            channel.send(Note("unread", bytes(50_000_000)))
            sock = channel._socket
            channel.close()
            del channel
            gc.collect()
            async with asyncio.timeout(20):
                while sock.fileno() >= 0:
                    await asyncio.sleep(0.01)

    asyncio.run(main())


def test_what_was_sent_before_closing_arrives():
    note = Note("goodbye", bytes(3_000_000))

    async def say_goodbye(channel):
        channel.send(note)

    async def main():
        listening = await rpc.listen(rpc.Address(), SECRET, Note, say_goodbye)
        assert [message async for message in await rpc.connect(listening.address, SECRET, Note)] == [note]

    asyncio.run(main())


@given(st.binary(max_size=40), st.integers(0, 30), st.integers(0, 30))
def test_any_bytes_are_a_message_or_close_the_channel(noise, start, length):
    body = frames.encode(Note("some text", b"bulk"))[frames.LENGTH.size :]
    assert frames.decode(body, Note | Other) == Note("some text", b"bulk")
    body[start : start + length] = noise
    with contextlib.suppress(rpc.ChannelClosed):
        note = frames.decode(body, Note | Other)
        assert (type(note), type(note.text), type(note.bulk)) == (Note, str, bytes)
        assert note.text.encode() in body and note.bulk in body


@given(st.text() | st.from_regex(r"\[?[a-z:.0-9]*\]?:\d+", fullmatch=True))
def test_any_text_is_an_address_or_bad_input(text):
    with contextlib.suppress(BadInput):
        address = rpc.Address.parse(text)
        assert 0 <= address.port < 65536
        assert rpc.Address.parse(str(address)) == address


@pytest.mark.parametrize(("text", "host", "port"), [("node-1:80", "node-1", 80), ("[::1]:65535", "::1", 65535)])
def test_an_address_is_parsed_into_its_host_and_port(text, host, port):
    assert rpc.Address.parse(text) == (host, port)


def test_secret_files_are_private_long_and_stable(tmp_path):
    path = tmp_path / "secret"
    secret = rpc.Secret.read_or_create(path)
    assert rpc.Secret.read_or_create(path) == secret
    assert os.listdir(tmp_path) == ["secret"]
    assert secret.key.decode() not in f"{secret} {secret!r}"
    assert path.stat().st_mode & 0o777 == 0o600 and len(secret.key) >= 32
    assert secret.derive("one") != secret.derive("two")
    path.chmod(0o644)
    with pytest.raises(BadInput, match="chmod 600"):
        rpc.Secret.read(path)
    path.chmod(0o600)
    path.write_text("hunter2")
    with pytest.raises(BadInput, match="at least 32"):
        rpc.Secret.read(path)

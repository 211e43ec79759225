"""Whatever a disk or a peer hands us is either understood or refused in our own words."""

import asyncio
import contextlib
import json
import socket
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshcut import commits, rpc
from meshcut.cli.status import status
from meshcut.commits import remembered_etcd
from meshcut.commits.etcd import client
from meshcut.commits.etcd.certificates import TlsFiles
from meshcut.commits.failures import BadCopy
from meshcut.commits.log import entries
from meshcut.commits.shards import peers
from meshcut.deploy.etcd.log_comparison import serving_log_end
from meshcut.deploy.etcd.wal import NO_LOG
from meshcut.errors import BadInput, MeshcutError
from tests.commits.support import small_schema, write_step
from tests.support.ports import free_ports

SECRET = rpc.Secret.generate()
SAVE = commits.Save(1, 1)

SCALARS = st.none() | st.booleans() | st.integers(-9, 10**20) | st.floats(allow_nan=False) | st.text("A=01", max_size=4)


def json_with(*keys):
    names = st.sampled_from(keys)
    return st.recursive(
        SCALARS, lambda inner: st.lists(inner, max_size=2) | st.dictionaries(names, inner), max_leaves=8
    )


def objects(required, *keys):
    return st.fixed_dictionaries(required, optional=dict.fromkeys(keys, json_with(*keys)))


@settings(max_examples=300, deadline=None)
@given(objects({"header": st.just({})}, "count", "kvs", "key", "value", "succeeded") | json_with("header"))
def test_any_reply_from_etcd(reply):
    with mock.patch("etcd3gw.client.Etcd3Client.post", return_value=reply):
        backend = client.EtcdLog(commits.Etcd(("127.0.0.1:1",), "run", "ca.pem", "cert.pem", "key.pem"))
        backend._cluster._retry_for_s = 0
        with contextlib.suppress(commits.LogUnavailable, commits.Damaged):
            commits.CommitLog(backend)


@given(
    st.binary(max_size=20) | objects({}, "endpoints", "name", "ca_file", "secret_file").map(json.dumps).map(str.encode)
)
def test_any_note_of_where_etcd_is(tmp_path_factory, content):
    (tmp_path_factory.getbasetemp() / "note").mkdir(exist_ok=True)
    (tmp_path_factory.getbasetemp() / "note" / "etcd.json").write_bytes(content)
    with contextlib.suppress(MeshcutError):
        client.EtcdLog(remembered_etcd(tmp_path_factory.getbasetemp() / "note"))


KINDS = st.sampled_from(["step", "commit", "failure", "waiting", "worker_started", "abort"])
FIELDS = "step", "generation", "metrics", "reason", "slowest", "rank", "host", "busy_s", "fastest_busy_s"


@settings(max_examples=300, deadline=None)
@given(st.lists(objects({"event": KINDS | SCALARS, "time": SCALARS}, *FIELDS).map(json.dumps) | st.text(max_size=5)))
def test_any_history_has_a_status(tmp_path_factory, lines):
    run_dir = tmp_path_factory.getbasetemp() / "history"
    run_dir.mkdir(exist_ok=True)
    (run_dir / "events.jsonl").write_text("\n".join(lines) + "\n")
    with contextlib.suppress(BadInput):
        status(run_dir)


NUMBERS = st.sampled_from([-1, 0, 1, 100, 2**62, 2**63 - 1])
SAVES = st.just(SAVE) | st.builds(commits.Save, NUMBERS, NUMBERS)
NOWHERE = st.builds(rpc.Address, st.just("127.0.0.1"), st.sampled_from([-1, 0, 2**40]))
REQUESTS = (
    st.builds(peers.GetSize, SAVES, NUMBERS)
    | st.builds(peers.GetBytes, SAVES, NUMBERS, NUMBERS, NUMBERS)
    | st.builds(peers.PinSaves, st.lists(SAVES, max_size=3).map(tuple) | st.none())
    | st.builds(peers.Pull, SAVES, NUMBERS, NUMBERS, st.builds(commits.Machine, st.just("m"), NOWHERE, st.just(())))
)


@settings(max_examples=200, deadline=None)
@given(st.lists(REQUESTS, max_size=4))
def test_any_requests_leave_the_copy_service_and_its_shards_unharmed(tmp_path_factory, requests):
    shards, crashes = commits.Shards(tmp_path_factory.getbasetemp() / "served"), []
    if not shards.saves():
        write_step(shards, small_schema(), SAVE)
    before = shards.path(SAVE, 0).read_bytes()

    async def main():
        service = await commits.CopyService.start(shards, SECRET, "here", rpc.Address())
        serve = service._serve

        async def watched(channel):
            try:
                await serve(channel)
            except Exception as error:
                crashes.append(error)

        service._server._handler = watched
        with contextlib.closing(service):
            channel = await rpc.connect(service.address, SECRET, peers.Reply, 60)
            for request in [*requests, "not a request"]:
                channel.send(request)
            async for _ in channel:
                pass

    asyncio.run(main())
    assert all(isinstance(crash, rpc.ChannelClosed) for crash in crashes), crashes
    assert shards.path(SAVE, 0).read_bytes() == before


REPLIES = st.builds(peers.Chunk, st.binary(max_size=6)) | st.sampled_from([peers.Done(), peers.Refusal("no")])


@given(st.lists(REPLIES, max_size=4))
def test_any_replies_fill_the_buffer_exactly_or_fail(replies):
    channel = mock.Mock(receive=mock.Mock(side_effect=[*replies, rpc.ChannelClosed()]))
    copy = peers.RemoteCopy(peers.Peers(SECRET), commits.Machine("m", rpc.Address(), ()), SAVE, 0)
    buffer = bytearray(8)
    with (
        mock.patch.object(peers, "connect_blocking", return_value=channel),
        contextlib.suppress(BadCopy, rpc.ChannelClosed),
    ):
        copy.read_into(0, memoryview(buffer))
        assert buffer == b"".join(reply.data for reply in replies[: channel.receive.call_count])


def test_an_entry_whose_run_id_is_a_path_is_damaged():
    entry = entries.Entry(entries.FORMAT, 0, "writer", 0, entries.Head(run_id="x/../../y"), entries.NewGeneration(""))
    with pytest.raises(ValueError, match="contradicts itself"):
        entries.decode(entries.encode(entry), 0)


def test_a_waiting_etcd_member_keeps_few_idle_connections(monkeypatch):
    monkeypatch.setattr("meshcut.deploy.etcd.log_comparison.REQUEST_TIMEOUT_S", None)
    address = rpc.Address(port=free_ports(1))
    with serving_log_end(NO_LOG, address, TlsFiles(None, None, None), None), contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(70)]
        assert strangers[0].recv(1) == b""

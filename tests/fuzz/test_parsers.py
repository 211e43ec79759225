"""Garbage from a file or a peer gives a clear error or is ignored. journal/simulation.md lists all the parsers."""

import contextlib
import json
import re
import socket
import tracemalloc
from pathlib import Path
from typing import Any

import jax.numpy as jnp
import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshcut import commits as store
from meshcut import rpc
from meshcut.commits import safetensors_header
from meshcut.commits.failures import BadCopy
from meshcut.commits.log import entries
from meshcut.commits.shards import shard_file
from meshcut.compiler import Options, cache, compile_function
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.plan_file import PlanFile
from meshcut.compiler.variant import Variant
from meshcut.data import TokenFiles
from meshcut.errors import BadInput
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import read_target
from meshcut.hardware.target import Target
from meshcut.rpc import frames
from meshcut.runtime.history import events
from meshcut.runtime.protocol import messages as m
from meshcut.sharding import Mesh
from meshcut.weights import orbax
from meshcut.weights.loading import read_block, reopen_weights
from tests.commits.support import FragileDisk, assert_holds_step, leaf, save_step, small_schema, start_run
from tests.support.weights import describe_weights

fuzz = settings(max_examples=300, deadline=None, derandomize=True)
MOST_GROWTH_KB = 500_000

NUMBERS = st.integers(-2, 9) | st.sampled_from([2**31, 2**63 - 1, 2**64 - 1, 1e-320, 0.5, 1e308])
SCALARS = NUMBERS | st.sampled_from([None, True, "", "x", [], {}])
CHOICES = st.data()


@pytest.fixture(autouse=True)
def no_huge_allocation():
    """Resets the process's peak memory first. Otherwise any earlier test with a higher peak would hide this one's."""

    def peak_kb() -> int:
        return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])

    Path("/proc/self/clear_refs").write_text("5")
    before_kb = peak_kb()
    yield
    assert peak_kb() - before_kb < MOST_GROWTH_KB


def spliced(choices, data: bytes, within: int | None = None) -> bytes:
    start = choices.draw(st.integers(0, within or len(data)))
    noise = choices.draw(st.binary(max_size=5) | st.sampled_from([b"\xdd\xff\xff\xff\xff", b"\x91" * 5000, b"9" * 30]))
    return data[:start] + noise + data[start + choices.draw(st.integers(0, 5) | st.just(len(data))) :]


def altered(choices, value: Any) -> Any:
    """With one value somewhere inside it replaced, so that it gets past the syntax."""
    if isinstance(value, dict) and value:
        key = choices.draw(st.sampled_from(list(value)))
        return {**value, key: altered(choices, value[key])}
    if isinstance(value, list | tuple) and value and choices.draw(st.integers(0, 5)):
        index = choices.draw(st.integers(0, len(value) - 1))
        return [*value[:index], altered(choices, value[index]), *value[index + 1 :]]
    return choices.draw(SCALARS)


def garbled_json(choices, text: bytes) -> bytes:
    if choices.draw(st.integers(0, 3)):
        return json.dumps(altered(choices, json.loads(text))).encode()
    return spliced(choices, text)


CHECKPOINT = store.Checkpoint(store.Commit(1, 2, bytes(32)), small_schema())
START = m.Start(2, CHECKPOINT, store.Placement((store.Machine("m", rpc.Address(), (0,)),)), (b"endpoint",))
CONTROL_MESSAGES = [
    m.Assignment(1, 1, 5.0, 0.0, "program", (0,), m.Grant(4, (4,), 2, 2), START, m.Fault(m.Cause.LINK, "cut")),
    m.Status("agent", "m", 1, endpoints={0: b"e"}, metrics=(m.StepMetrics(1, {"loss": 1.0}),)),
    m.Join(0, START, m.Lease(1, 5.0, 4, (4,)), (0,)),
    m.Saved(1, m.SaveReport(4, {0: 1})),
    m.Finish("program", m.Outcome(4, "digest"), store.Retained(1, None, store.Save(1, 4))),
]


@pytest.mark.parametrize("message", CONTROL_MESSAGES, ids=lambda message: type(message).__name__)
@fuzz
@given(CHOICES)
def test_a_control_message_is_well_typed_or_closes_the_channel(message, choices):
    body = msgspec.msgpack.encode(message)
    fields = altered(choices, msgspec.msgpack.decode(body))
    for garbage in (spliced(choices, body), msgspec.msgpack.encode(fields)):
        with contextlib.suppress(rpc.ChannelClosed):
            assert isinstance(frames.decode(garbage, type(message)), type(message))


@fuzz
@given(CHOICES)
def test_a_run_directory_with_any_file_changed_gives_its_last_step_or_an_error(choices):
    """This covers the run's record, which is compressed inside log entries."""
    disk = FragileDisk()
    log, shards = start_run("/run", small_schema(), disk=disk), store.Shards("/run", disk)
    for step in (1, 2):
        save_step(log, shards, step)
    folders = [disk.root]
    for folder in folders:
        folders += [node for node in folder.now.values() if isinstance(node.now, dict)]
    files = [(folder.now, name) for folder in folders for name in folder.now if folder.now[name] not in folders]
    names, name = files[choices.draw(st.integers(0, len(files) - 1))]
    if choices.draw(st.integers(0, 3)):
        names[name].now = bytearray(spliced(choices, bytes(names[name].now)))
    else:
        del names[name]
    with contextlib.suppress(store.Damaged), shards.reader(store.open_log("/run", disk=disk).checkpoint()) as reader:
        assert reader.commit.step == 2
        assert_holds_step(reader)


@fuzz
@given(CHOICES)
def test_a_log_entry_that_is_wrong_under_a_right_checksum_is_an_error_and_no_hang(choices):
    """As another version might write, or someone who edits the log."""
    disk = FragileDisk()
    log = start_run("/run", small_schema(), disk=disk)
    log.record_placement(START.placement)
    for step in (1, 2):
        log.commit(step, [1] * 4)
    file = choices.draw(st.sampled_from(list(disk._node("/run/log/000000").now.values())))
    file.now = entries._sealed(garbled_json(choices, bytes(file.now).partition(b"\n")[0]))
    try:
        log = store.open_log("/run", disk=disk)
        assert len(log.commits) <= 2
        if checkpoint := log.checkpoint():
            assert len(checkpoint.commit.shards) <= 4
    except store.Damaged:
        pass
    except BadInput:
        assert json.loads(bytes(file.now).partition(b"\n")[0])["format"] > entries.FORMAT


MESH = {"a": 2, "b": 3}
ARGUMENTS = [np.zeros((12, 6), np.float32), np.zeros((6, 18), np.float32)]


def product(x, w):
    return jnp.tanh(x @ w).sum(0)


@pytest.fixture(scope="module")
def compiled():
    return compile_function(product, ARGUMENTS, MESH, options=Options(cache=False))


@pytest.fixture(scope="module")
def traced():
    return {"call": trace_function(product, ARGUMENTS, MESH, None, None)}


@fuzz
@given(CHOICES)
def test_a_plan_file_gives_a_verified_program_or_bad_input(compiled, traced, choices):
    with contextlib.suppress(BadInput):
        plan = PlanFile.decode(garbled_json(choices, compiled.plan_file))
        assert plan.replay(traced, Mesh.of(MESH))["call"].program  # Making it runs the verifier.


@settings(fuzz, max_examples=60)
@given(CHOICES)
def test_a_links_file_gives_a_plan_or_bad_input(tmp_path_factory, traced, choices):
    path = tmp_path_factory.getbasetemp() / "links.json"
    path.write_bytes(garbled_json(choices, msgspec.json.encode(Target.for_machines(2))))
    with contextlib.suppress(BadInput):
        target, mesh = read_target(path), Mesh.of(MESH)
        assert sorted(target.placement(mesh)) == list(range(mesh.size))
        assert best_candidate(Variant.as_written(traced["call"], mesh, target), None).lower().program


@fuzz
@given(CHOICES)
def test_a_changed_cache_entry_is_a_miss(tmp_path_factory, compiled, choices):
    entry = cache.Entry("key", compiled.bundle, compiled.plan_file)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp()))
        cache.store(entry)
        path = cache.BUNDLES.path("key")
        intact = path.read_bytes()
        path.write_bytes(spliced(choices, intact))
        assert cache.load("key") == (entry if path.read_bytes() == intact else None)


@settings(fuzz, max_examples=1500)
@given(CHOICES)
def test_a_token_file_with_any_header_gives_batches_or_bad_input(tmp_path_factory, choices):
    path = tmp_path_factory.getbasetemp() / "tokens.npy"
    np.save(path, np.arange(100, dtype=np.uint16))
    path.write_bytes(spliced(choices, path.read_bytes(), within=80))
    with contextlib.suppress(BadInput):
        assert np.asarray(TokenFiles([path], 2, 4)(3)["targets"]).shape == (2, 4)


@pytest.mark.parametrize("token", [2**31, 2**32 + 5, -(2**31) - 1])
def test_a_token_that_int32_cannot_hold_is_refused(tmp_path, token):
    np.save(tmp_path / "tokens.npy", np.full(9, token, np.int64))
    with pytest.raises(BadInput, match=str(token)):
        np.asarray(TokenFiles([tmp_path / "tokens.npy"], 2, 4)(0)["inputs"])


@fuzz
@given(CHOICES)
def test_any_line_of_the_history_is_an_event_or_is_skipped(choices):
    line = b'{"time":1.5,"event":"step","step":1,"metrics":{"loss":1.0}}'
    garbled = garbled_json(choices, line)
    first, *between, last = events.decode_events([line, garbled, b'{"a":' + b"[" * 5000, line])
    assert first == last == json.loads(line)
    if between:
        assert between == [json.loads(garbled)]
        assert type(between[0]["event"]) is str and type(between[0]["time"]) in (float, int)


@pytest.mark.parametrize("time", [b"true", b'"1.5"', b"null", b"[]"])
def test_a_line_of_the_history_whose_time_is_not_a_number_is_skipped(time):
    assert events.decode_events([b'{"time":%s,"event":"step"}' % time]) == []


@contextlib.contextmanager
def allocating_under(most_bytes: int):
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < most_bytes
    finally:
        tracemalloc.stop()


def test_a_frame_that_only_claims_to_be_large_gets_little_memory():
    ours, theirs = socket.socketpair()
    with theirs:
        theirs.sendall(frames.LENGTH.pack(frames.MAX_FRAME_BYTES) + b"little")
    with allocating_under(10**7), pytest.raises(rpc.ChannelClosed):
        rpc.BlockingChannel(ours, m.ToWorker).receive()


def test_a_shard_header_that_only_claims_to_be_large_gets_little_memory(tmp_path, monkeypatch):
    mesh, save, shards = Mesh.of({"a": 1}), store.Save(1, 1), store.Shards(tmp_path)
    schema = store.Schema.of(mesh, [leaf(mesh, "w", (1 << 25,), "uint8")])
    checksum = shards.write(schema, save, 0, [np.zeros(1 << 25, np.uint8)])
    with monkeypatch.context() as patch:  # A true header may be long too.
        patch.setattr(shard_file, "SCRATCH_BYTES", 100)
        shard_file.ShardFile(shards.local_copy(save, 0), checksum).verify()
    with shards.path(save, 0).open("r+b") as file:
        file.write(safetensors_header.LENGTH.pack(1 << 24))
    with allocating_under(store.SCRATCH_BYTES), pytest.raises(BadCopy):
        shard_file.ShardFile(shards.local_copy(save, 0), checksum)


@pytest.fixture(scope="module")
def orbax_directory(tmp_path_factory):
    checkpointer = pytest.importorskip("orbax.checkpoint").PyTreeCheckpointer()
    directory = tmp_path_factory.mktemp("orbax") / "weights"
    checkpointer.save(directory, {"w": np.arange(6.0)})
    return directory


@settings(fuzz, max_examples=12)
@given(CHOICES)
def test_an_orbax_checkpoint_with_any_description_gives_its_weights_or_bad_input(orbax_directory, choices):
    path, mesh = orbax_directory / orbax.TREE_FILE, Mesh.of({"a": 1})
    intact, out = path.read_bytes(), np.zeros(6)
    path.write_bytes(garbled_json(choices, intact))
    try:
        with contextlib.suppress(BadInput):
            initial = describe_weights(orbax_directory, [w := leaf(mesh, "w", (6,), "float64")])
            with reopen_weights(initial, store.Disk()) as arrays:
                read_block(arrays["w"], w, 0, out)
                assert out.tolist() == list(range(6))
    finally:
        path.write_bytes(intact)

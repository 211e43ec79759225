"""Slots with real processes and files. tests/simulation/test_slots.py has the protocol's cases."""

import asyncio
import contextlib
import functools
import itertools
import mmap
import os
import signal
import time
from collections.abc import Callable
from unittest.mock import Mock

import ml_dtypes
import numpy as np
import pytest

import meshcut
from meshcut import rpc
from meshcut.commits import Save
from meshcut.rpc import bulk
from meshcut.runtime import read_events
from meshcut.runtime.config import Network
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import FetchCopy, Slot, SlotCopy
from meshcut.runtime.services.children import _free
from meshcut.runtime.services.slots import (
    OTHER_BYTES,
    SlotExchange,
    expected_copy_cost,
    expected_fill_s,
    slots_that_fit,
)
from meshcut.runtime.worker.slots import LARGE_SLOT_BYTES, SlotLost, SlotWriter, hash_blocks, read_slot
from meshcut.system.memory import limits_of
from meshcut.system.processes import MemoryFile, memory_bytes
from tests.runtime import job
from tests.runtime.commands import eventually, train
from tests.runtime.test_open_faults import summing_job

STEPS = 60
MESH = {"data": 2, "model": 2}
FEED_JOB = """
import os, time, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P
from meshcut.data import Examples, Feed, Stream

def build(mesh, hurry):
    def documents(lane, lanes):
        for n in range(lane, 90, lanes):
            time.sleep(0 if os.path.exists(hurry) else 0.15)
            yield np.arange(1, 5 + n % 3) + n

    sources = {"stream": Stream(documents, lanes=2), "list": Examples([np.arange(1, 3 + n) for n in range(20)])}
    batch = Feed(sources, weights={"stream": 3, "list": 1}, batch_size=4, length=8)

    def step(state, batch):
        counts = (3 * state["counts"]).at[batch["targets"]].add(1)
        return {"counts": counts, "replicated": state["replicated"] * 5 + counts.sum()}, {}

    def init(key):
        return {"counts": jnp.zeros(100, jnp.int32), "replicated": jnp.ones(3, jnp.int32)}

    return meshcut.Job(mesh, init, batch, step, {"counts": P("data")})
"""


def state(seed: int) -> list[np.ndarray]:
    values = np.random.default_rng(seed).standard_normal((600, 701))
    return [values.T, values[0].astype(ml_dtypes.bfloat16), np.array(seed), np.zeros((0, 3)), values[1] > 0]


def writer_for(file: MemoryFile, blocks: list[np.ndarray]) -> SlotWriter:
    writer = SlotWriter(file.path, blocks)
    for index in (0, 1):
        writer.allocate(index)
    return writer


@pytest.fixture
def filled():
    """The two slots of a file, which hold `state(0)` and `state(1)`."""
    file = MemoryFile("slots")
    writer = writer_for(file, state(0))
    yield [Slot(file.path, index, writer.fill(index, state(index)).hash) for index in (0, 1)]
    file.close()


def read(slot: Slot) -> list[np.ndarray]:
    read_slot(slot, blocks := [np.ndarray(each.shape, each.dtype, mmap.mmap(-1, each.nbytes + 1)) for each in state(0)])
    return blocks


def test_each_slot_gives_back_its_state_and_has_the_hash_that_a_repeated_step_has(filled):
    for index, slot in enumerate(filled):
        assert [block.tobytes() for block in read(slot)] == [block.tobytes() for block in state(index)]
        assert slot.hash == hash_blocks(state(index))


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_large_slot_gets_its_memory_in_the_background_unless_it_is_given_up(is_given_up):
    file, blocks = MemoryFile("slots"), [np.arange(LARGE_SLOT_BYTES // 2, dtype=np.uint32)]
    with contextlib.closing(file):
        writer = SlotWriter(file.path, blocks)
        writer.prepare(0)
        if is_given_up:
            writer.give_up()
            with pytest.raises(OSError, match="no room"):
                writer.allocate(0)
            assert os.stat(file.path).st_blocks == 0
            return
        eventually(lambda: 512 * os.stat(file.path).st_blocks >= blocks[0].nbytes)
        writer.prepare(1)
        writer.allocate(1)
        assert writer.fill(1, blocks).hash == hash_blocks(blocks)


def test_a_slot_that_is_torn_stale_short_or_gone_is_refused(filled):
    first, second = filled
    with pytest.raises(SlotLost, match="hash"):
        read(Slot(first.file, 0, second.hash))
    with open(first.file, "r+b") as file:
        file.seek(1_000_000)
        file.write(b"torn")
    with pytest.raises(SlotLost, match="hash"):
        read(first)
    os.truncate(first.file, os.path.getsize(first.file) - 1)
    for slot in (second, Slot(f"{first.file}000", 0, 0)):
        with pytest.raises(SlotLost, match="cannot be read"):
            read(slot)


def test_the_hash_changes_with_any_bit_or_pair_of_signs_and_with_any_order():
    words = np.random.default_rng(0).integers(0, 1 << 32, 75, dtype=np.uint32)
    variants = [[words], [words[:-1]], [words[:32], words[32:]], [words, words[:0]], [np.pad(words, (0, 1))]]
    variants += [[words ^ (np.arange(75) == at) * np.uint32(1 << bit)] for at in range(75) for bit in range(32)]
    for pair in map(list, itertools.combinations(range(75), 2)):
        signs, swapped = words.copy(), words.copy()
        signs[pair] ^= 1 << 31
        swapped[pair] = words[pair[::-1]]
        variants += [[signs], [swapped]]
    assert len(set(map(hash_blocks, variants))) == len(variants)


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64, ml_dtypes.float8_e4m3fn])
def test_a_fill_clears_no_block_that_has_a_nan(dtype):
    edges = [np.inf, -np.inf] * (np.dtype(dtype).itemsize > 1) + [-0.0, ml_dtypes.finfo(dtype).max]
    clean, unsigned = np.resize(np.array(edges, dtype), 101), np.dtype(f"u{np.dtype(dtype).itemsize}")
    least_nan = np.array(edges[0] if len(edges) > 2 else edges[1], dtype).view(unsigned) + 1
    blocks = [clean]
    for at, bits in itertools.product(range(101), (least_nan, np.iinfo(unsigned).max)):
        blocks.append(clean.copy())
        blocks[-1].view(unsigned)[at] = bits
    file = MemoryFile("slots")
    assert writer_for(file, blocks).fill(0, blocks).without_nans == ({0} if len(edges) > 2 else set())
    file.close()


def test_slots_add_one_window_to_a_workers_memory_and_a_freed_file_refuses_a_fill():
    file, blocks = MemoryFile("slots"), [np.ones(5_000_001, np.float32)]
    before = memory_bytes("RssShmem")
    writer = writer_for(file, blocks)
    writer.fill(1, blocks)
    assert memory_bytes("RssShmem") - before <= 2 << 20
    kept_open = os.dup(file.fd)
    _free(file)
    with pytest.raises(OSError, match="No data"):
        writer.fill(0, blocks)
    assert os.fstat(kept_open).st_blocks == 0
    os.close(kept_open)


def test_the_plan_counts_slots_only_where_the_cap_has_room_and_is_the_same_plan_without_them():
    free = meshcut.plan(job.build(MESH))
    exact, short = (meshcut.plan(job.build(MESH), memory=free.peak_bytes + free.slot_bytes - less) for less in (0, 1))
    assert free.slot_bytes > 2 * sum(leaf.block_bytes for leaf in free.compiled.bundle.state)
    assert (exact.slot_bytes, short.slot_bytes) == (free.slot_bytes, 0)
    assert (short.plan_hash, short.peak_bytes) == (free.plan_hash, free.peak_bytes)


@pytest.mark.parametrize("size", [5, bulk.RECORD_BYTES, 3 * bulk.RECORD_BYTES + 7])
def test_a_copy_passes_from_a_partner_to_a_spare_and_one_that_cannot_be_had_gets_no_label(size):
    states = [[np.random.default_rng(rank).integers(256, size=size, dtype=np.uint8)] for rank in range(2)]
    files, copy = [MemoryFile("slots") for _ in states], SlotCopy(Save(1, 5), (0, 1))
    own = [
        Slot(file.path, 1, writer_for(file, state).fill(1, state).hash)
        for file, state in zip(files, states, strict=True)
    ]
    setup = Mock(secret=rpc.Secret.generate())

    async def machine(held: dict) -> tuple[rpc.Address, Callable]:
        answers = asyncio.Queue()
        service = Mock(spawn=asyncio.create_task, feed=answers.put_nowait)
        exchange = SlotExchange(setup, Network(), service, lambda wanted: held.get(wanted, ()))
        exchange.follow(Mock(state=[Mock(block_bytes=size)]))

        async def ask(effect):
            exchange.perform(effect)
            return await answers.get()

        return (await ask(s.ServeSlots())).address, ask

    async def play() -> None:
        on_partner = {}
        (ward, _), (partner, ask_partner), (_, ask_spare) = [
            await machine(each) for each in ({copy: own}, on_partner, {})
        ]
        assert not (await ask_spare(s.FetchSlots(FetchCopy(copy, partner), 0))).slots
        on_partner[copy] = (await ask_partner(s.FetchSlots(FetchCopy(copy, ward), 0))).slots
        on_spare = (await ask_spare(s.FetchSlots(FetchCopy(copy, partner), 1))).slots
        for slot, state in zip(on_spare, states, strict=True):
            read_slot(slot, blocks := [np.ndarray(size, np.uint8, mmap.mmap(-1, size))])
            assert np.array_equal(blocks[0], state[0])
        os.ftruncate(files[1].fd, 0)
        assert not (await ask_partner(s.FetchSlots(FetchCopy(copy, ward), 1))).slots

    asyncio.run(play())


def test_copies_get_only_half_of_a_machines_spare_memory_and_no_port_that_a_worker_needs():
    target = Mock(between=Mock(bytes_per_s=1e9), devices_per_machine=1, accelerator=None)
    bundle = Mock(
        process_bytes=1000, slot_bytes=256, state=[Mock(block_bytes=128)], machine_sent_bytes=100, target=target
    )
    room_bytes = OTHER_BYTES + 4 * (1000 + 3 * 256)
    assert expected_copy_cost(bundle, 4, room_bytes, Network(ports=(9000, 9007))).link_s == 100 / 1e9
    assert expected_copy_cost(bundle, 4, room_bytes - 1, Network()) is None
    assert expected_copy_cost(bundle, 4, room_bytes, Network(ports=(9000, 9006))) is None


def test_a_machine_without_room_has_no_slots():
    bundle = Mock(process_bytes=300, slot_bytes=200, state=[Mock(block_bytes=100)])
    program = Mock(bundle=bundle, inspection=None)
    assert [slots_that_fit(bundle, 4, OTHER_BYTES + room) for room in (0, 1599, 1600, 1999, 2000, 9000)] == [
        0,
        0,
        1,
        1,
        2,
        2,
    ]
    assert expected_fill_s(program, 4, OTHER_BYTES + 1600) and expected_fill_s(program, 4, OTHER_BYTES + 1599) is None


@pytest.mark.parametrize(
    ("groups", "files"),
    [
        ("0::/job/step\n", {"job/memory.max": "700\n", "job/step/memory.max": "max\n"}),
        ("4:cpu:/other\n3:memory:/job\n", {"memory/job/memory.limit_in_bytes": "700\n", "other/memory.max": "1\n"}),
        ("0::/outside/the/container\n", {"memory.max": "700\n"}),
    ],
)
def test_the_limit_of_a_job_or_a_container_is_found(groups, files, tmp_path):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert list(limits_of(groups, tmp_path)) == [700]


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_killed_worker_and_a_killed_leader_cost_no_more_than_a_step_or_two_and_change_no_bit(engine, tmp_path, hurry):
    """The second commit is written by a leader that has seen none of its batches, and a resume reads its cursor."""
    (tmp_path / "feed.py").write_text(FEED_JOB)
    flags = "--engine", engine, "--commit-every", 1000, "--set", f"hurry={hurry}"
    start = functools.partial(train, job=tmp_path / "feed.py", mesh="data=2")
    with start(tmp_path / "run", *flags, steps=STEPS) as run:
        reached = 0
        for started in ("worker_started", "coordinator_started"):
            eventually(lambda wanted=reached + 8: any(event["step"] >= wanted for event in run.events("step")))
            reached, since = run.events("step")[-1]["step"], time.time()
            os.kill(run.pid(started), signal.SIGKILL)
            resume = run.await_event("resume", since)
            (commit,) = run.events("commit", since)
            run.await_event("step", resume["time"])
            assert reached - 2 <= resume["step"] == commit["step"] and commit["time"] <= resume["time"]
    hurry.touch()  # The run has been killed, so its latest commit is that of the second rescue.
    with start(tmp_path / "run", *flags, steps=STEPS) as resumed, start(tmp_path / "calm", *flags, steps=STEPS) as calm:
        assert resumed.result()["state_digest"] == calm.result()["state_digest"]
        assert resumed.events("resume")[-1]["step"] == commit["step"]


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_loop_around_open_goes_on_from_its_last_step_after_a_kill(engine, tmp_path):
    def events(name: str) -> list[dict]:
        return [event for event in read_events(tmp_path) if event["event"] == name]

    totals = []
    with meshcut.open(summing_job(4), run_dir=tmp_path, commit_every=1000, engine=engine) as run:
        for number in range(12):
            totals.append(int(run.step(np.full(4, number, np.int32))))
            time.sleep(0.4)  # The steps are then long enough for each to be kept.
            if started := {5: "worker_started", 9: "coordinator_started"}.get(number):
                os.kill(events(started)[-1]["pid"], signal.SIGKILL)
    assert totals == list(itertools.accumulate(range(11), lambda total, number: 3 * total + 4 * number, initial=0))
    assert [event["step"] for event in events("step")] == list(range(1, 13))
    assert [event["step"] for event in events("commit")] == [6, 10, 12]

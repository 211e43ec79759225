"""Slots with real processes and files. tests/simulation/test_slots.py has the protocol's cases."""

import functools
import os
import signal
import time
from unittest.mock import Mock

import ml_dtypes
import numpy as np
import pytest

import meshcut
from meshcut.runtime.protocol.messages import Slot
from meshcut.runtime.services.slots import OTHER_BYTES, expected_fill_s
from meshcut.runtime.worker.slots import SlotLost, SlotWriter, read_slot
from meshcut.runtime.worker.snapshot import hash_blocks
from meshcut.system.memory import limits_of
from meshcut.system.processes import MemoryFile
from tests.runtime import job
from tests.runtime.commands import eventually, train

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
    values = np.random.default_rng(seed).standard_normal((300, 700))
    return [values.T, values[0].astype(ml_dtypes.bfloat16), np.array(seed), np.zeros((0, 3)), values[1] > 0]


@pytest.fixture
def filled():
    """The two slots of a file, which hold `state(0)` and `state(1)`."""
    file = MemoryFile("slots")
    writer = SlotWriter(file.path, sum(block.nbytes for block in state(0)))
    yield [Slot(file.path, index, writer.fill(index, state(index))[0]) for index in (0, 1)]
    file.close()


def read(slot: Slot) -> list[np.ndarray]:
    read_slot(slot, blocks := [np.empty(block.shape, block.dtype) for block in state(0)])
    return blocks


def test_each_slot_gives_back_its_state_and_has_the_hash_that_a_repeated_step_has(filled):
    for index, slot in enumerate(filled):
        assert [block.tobytes() for block in read(slot)] == [block.tobytes() for block in state(index)]
        assert slot.hash == hash_blocks(state(index))


def test_a_slot_that_is_torn_stale_short_or_gone_is_refused(filled):
    first, second = filled
    with pytest.raises(SlotLost, match="hash"):
        read(Slot(first.file, 0, second.hash))
    with open(first.file, "r+b") as file:
        file.seek(1_000_000)
        file.write(b"torn")
        file.truncate(os.path.getsize(first.file) - 1)
    for slot, words in [(first, "hash"), (second, "short"), (Slot(f"{first.file}000", 0, 0), "cannot be read")]:
        with pytest.raises(SlotLost, match=words):
            read(slot)


def test_the_plan_counts_slots_only_where_the_cap_has_room_and_is_the_same_plan_without_them():
    free = meshcut.plan(job.build(MESH))
    exact, short = (meshcut.plan(job.build(MESH), memory=free.peak_bytes + free.slot_bytes - less) for less in (0, 1))
    assert free.slot_bytes > 2 * sum(leaf.block_bytes for leaf in free.compiled.bundle.state)
    assert (exact.slot_bytes, short.slot_bytes) == (free.slot_bytes, 0)
    assert (short.plan_hash, short.peak_bytes) == (free.plan_hash, free.peak_bytes)


def test_a_machine_without_room_has_no_slots():
    bundle = Mock(process_bytes=300, slot_bytes=200, state=[Mock(block_bytes=100)])
    program = Mock(bundle=bundle, caller_port=None, inspection=None)
    assert expected_fill_s(program, 4, OTHER_BYTES + 2000) and expected_fill_s(program, 4, OTHER_BYTES + 1999) is None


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

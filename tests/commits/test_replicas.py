"""Replicas are compared at each save, and a state whose replicas differ is never committed."""

import itertools
import os
from pathlib import Path

import numpy as np
import pytest

from meshcut.commits import SavedLeaf, Schema
from meshcut.commits.shards import replicas
from meshcut.sharding import Mesh, Sharding
from tests.runtime.commands import eventually, train

MESH = Mesh.of({"data": 3, "model": 2})
DATA, MODEL = ((sub_axis,) for sub_axis in MESH.sub_axes)
SCHEMA = Schema(
    MESH,
    (
        SavedLeaf("whole", (5,), "float32", Sharding(((),))),
        SavedLeaf("scalar", (), "bfloat16", Sharding(())),
        SavedLeaf("by model", (3, 4), "int8", Sharding(((), MODEL))),
        SavedLeaf("by data", (7,), "float16", Sharding((DATA,))),
        SavedLeaf("by both", (3, 2), "float32", Sharding((DATA, MODEL))),
        SavedLeaf("empty", (0, 2), "float32", Sharding(((), ()))),
    ),
)


def blocks_of(rank: int) -> list[np.ndarray]:
    """Blocks whose values depend only on where they lie in their leaves."""
    starts = [sum(start for start, _ in leaf.sharding.box(leaf.shape, rank)) for leaf in SCHEMA.leaves]
    return [np.full(leaf.block_shape, start + 1, leaf.dtype) for leaf, start in zip(SCHEMA.leaves, starts, strict=True)]


def compared(flips=()) -> replicas.Disagreement | None:
    by_rank = {rank: blocks_of(rank) for rank in range(MESH.size)}
    for rank, leaf in flips:
        by_rank[rank][leaf].reshape(-1).view(np.uint8)[-1] ^= 1
    hashes = {rank: replicas.hash_replicated(SCHEMA, rank, blocks) for rank, blocks in by_rank.items()}
    return replicas.find_disagreement(hashes, 7)


def test_equal_replicas_agree_although_their_blocks_differ_from_other_sets():
    assert compared() is None


@pytest.mark.parametrize(("rank", "leaf"), list(itertools.product(range(6), range(3))))
def test_a_majority_names_the_rank_with_a_flipped_bit(rank, leaf):
    found = compared([(rank, leaf)])
    assert found.suspect == rank and f"worker {rank} holds other bits" in found.reason


def test_two_replicas_that_differ_name_no_suspect_unless_another_set_does():
    found = compared([(3, 3)])
    assert found.suspect is None and "workers 2, 3" in found.reason
    assert compared([(3, 3), (3, 0)]).suspect == 3


JOB = """
import os, time
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh, hold=""):
    def batch(step):
        while step >= 5 and os.path.exists(hold):
            time.sleep(0.02)
        return np.random.default_rng(step).integers(1, 99, (8, 64)).astype(np.uint32)

    def init(key):
        return {"scale": (jnp.arange(64, dtype=jnp.uint32) + 7) * jnp.uint32(2654435761), "w": jnp.zeros(64, "uint32")}

    def step(state, x):
        return state | {"w": state["w"] * 3 + ((x * state["scale"]) >> 1).sum(0)}, {}

    return meshcut.Job(mesh, init, batch, step, {"": P()}, {"": P("data")})
"""


def flip_scale(pid: int) -> int:
    """Flips one bit wherever a worker's own memory holds the leaf, and returns the number of such places."""
    leaf, count = ((np.arange(64, dtype=np.uint32) + 7) * np.uint32(2654435761)).tobytes(), 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            first, last = (int(word, 16) for word in line.split()[0].split("-"))
            if line.split()[1] == "rw-p" and last - first < 1 << 29:
                data, at = os.pread(memory.fileno(), last - first, first), -1
                while (at := data.find(leaf, at + 1)) >= 0:
                    count += os.pwrite(memory.fileno(), bytes([data[at + 21] ^ 4]), first + at + 21)
    return count


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_run_with_a_flipped_bit_in_a_replica_goes_back_and_commits_only_right_states(tmp_path, engine):
    (job := tmp_path / "job.py").write_text(JOB)
    flags = "--commit-every", 4, "--engine", engine, "--set", f"hold={tmp_path / 'hold'}"
    options = {"job": job, "mesh": "data=4", "steps": 16}
    with train(tmp_path / "calm", *flags, **options) as calm:
        calm.result()
        right = {event["step"]: event["digest"] for event in calm.events("commit")}
    (tmp_path / "hold").touch()
    with train(tmp_path / "run", *flags, **options) as run:
        eventually(lambda: len(run.events("step")) == 5 and run.events("commit"))
        assert flip_scale(run.pid("worker_started", rank=2))
        (tmp_path / "hold").unlink()
        run.result()
        assert {event["step"]: event["digest"] for event in run.events("commit")} == right
        assert "worker 2 holds other bits" in run.events("failure")[0]["reason"]
        assert {event["rank"] for event in run.events("abort")} == {0, 1, 2, 3}

"""A message that ends between two float32 elements must not make the next one on the same ring split an element."""

import pytest

from tests.runtime.commands import train

JOB = """
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

SIZES = [16875] * 8 + [75000]  # A ring's worth of short runs, and then one that is sent by reference.

def init(key):
    rows, sums = [jnp.ones((24, size)) for size in SIZES], [jnp.zeros(size) for size in SIZES]
    return {"cells": jnp.ones((24, 10001), jnp.bfloat16), "rows": rows, "sums": sums, "other": jnp.zeros((3, 2 << 20))}

def step(state, batch):
    cells = jnp.roll(state["cells"], 1, 0)
    scale = jnp.tanh(cells.astype(jnp.float32).mean(1, keepdims=True))
    rows = [jnp.abs(row * scale - 1) for row in state["rows"]]
    return {"cells": cells, "rows": rows, "sums": [row.sum(0) for row in rows], "other": state["other"] + 1}, {}

def build(mesh):
    return meshcut.Job(mesh, init, np.int32, step, {"cells|rows|other": P("d"), "sums": P()})
"""


@pytest.mark.processes
def test_a_reduction_after_a_message_of_odd_length_never_deadlocks(tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    with train(tmp_path / "run", "--commit-every", 1000, job=tmp_path / "job.py", mesh="d=3", steps=1000) as run:
        assert run.result()["failures"] == 0

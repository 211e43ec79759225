"""`meshcut.train` with a job that exists only in this process."""

import os
import subprocess
import sys

import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut


@pytest.mark.processes
def test_a_job_object_trains_and_resumes(tmp_path):
    job = meshcut.Job(
        {"data": 3},
        init=lambda key: jnp.zeros(7, jnp.int32),
        batch=lambda step: np.full(7, step, np.int32),
        step=lambda total, batch: (total + batch, {"sum": (total + batch).sum()}),
        batch_rules={"": P("data")},
    )
    events = []
    assert meshcut.train(job, steps=2, run_dir=tmp_path).committed_step == 2
    assert meshcut.train(job, steps=5, run_dir=tmp_path, observers=[events.append]).committed_step == 5
    sums = {event["step"]: event["metrics"]["sum"] for event in events if event["event"] == "step"}
    assert sums == {3: 7 * 3, 4: 7 * 6, 5: 7 * 10}


@pytest.mark.processes
def test_a_job_object_does_not_resume_on_another_corpus(tmp_path):
    def train(steps, edit=0):
        np.save(tmp_path / "tokens.npy", np.arange(1000) + edit * (np.arange(1000) == 500))
        batch = meshcut.data.TokenFiles(tmp_path / "tokens.npy", 2, 4, seed=None)
        job = meshcut.Job({"data": 1}, lambda key: jnp.int32(0), lambda number: batch(number), lambda x, _: (x, {}))
        return meshcut.train(job, steps=steps, run_dir=tmp_path / "run", observers=[]).committed_step

    assert train(1) == 1
    with pytest.raises(meshcut.BadInput, match="the corpus has other values"):
        train(2, edit=1)
    assert train(2) == 2


ON_A_PRETENDED_GPU = """
import jax, jax.numpy as jnp, meshcut
from jax._src import compiler, xla_bridge
from jax._src.lib import xla_client

gpus, used, compile_program = [], [], compiler.compile_or_get_cached
open_gpu = lambda: gpus.append(xla_client.make_cpu_client()) or gpus[0]
xla_bridge.register_backend_factory("pretended", open_gpu, priority=500)
compiler.compile_or_get_cached = lambda on, *a, **k: used.append(on is gpus[0]) or compile_program(on, *a, **k)
step = lambda x, batch: (x + batch + jnp.arange(4.0).sum(), {})
job = meshcut.Job({"data": 2}, lambda key: jnp.zeros(4), lambda number: jnp.ones(4) * number, step)
meshcut.plan(job)
meshcut.train(job, steps=2, run_dir="run", observers=[])
assert used and not any(used)
jnp.ones(7) * 3
assert used[-1]
"""


@pytest.mark.processes
def test_the_caller_computes_nothing_on_a_gpu_that_a_worker_needs(tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "JAX_PLATFORMS"}
    subprocess.run([sys.executable, "-c", ON_A_PRETENDED_GPU], cwd=tmp_path, env=environment, check=True)

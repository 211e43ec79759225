"""`meshcut.train` with a job that exists only in this process."""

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

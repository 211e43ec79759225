"""A job object's `batch` that has raised is never called again, since its caches may be half updated."""

import runpy

import pytest

import meshcut

JOB = """
import numpy as np, meshcut

class Shards:
    shard = None

    def __call__(self, n):
        if n // 20 != self.shard:
            self.shard = n // 20
            self.rows = {0: np.arange(20, dtype=np.int32)}[self.shard]
        return self.rows[n % 20]

def build(mesh):
    return meshcut.Job(mesh, lambda key: 0, Shards(), lambda total, x: (total + x, {}))
"""


def test_a_shard_that_cannot_be_read_is_not_replaced_by_the_one_before(tmp_path):
    (file := tmp_path / "job.py").write_text(JOB)
    job = runpy.run_path(str(file))["build"]({"data": 1})
    with pytest.raises(meshcut.MeshcutError, match=r"step 21(.|\n)*KeyError"):
        meshcut.train(job, {"data": 1}, steps=30, run_dir=tmp_path / "run")

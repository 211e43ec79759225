"""An error of the job's is not made to vanish by trying again."""

from tests.runtime.commands import train

JOB = """
import numpy as np, meshcut

class Shards:
    shard = 0

    def __call__(self, n):
        if n // 5 != self.shard:
            self.shard = n // 5
            np.load("missing.npy")
        return np.int32(n)

def build(mesh):
    return meshcut.Job(mesh, lambda key: 0, Shards(), lambda total, x: (total + x, {}))
"""


def test_a_batch_that_has_raised_is_tried_again_in_a_new_process(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB)
    with train(tmp_path / "run", job=job, mesh="x=1", steps=9) as run:
        assert "missing.npy" in run.refusal(exit_code=1)
        assert run.events("commit")[-1]["step"] == 5

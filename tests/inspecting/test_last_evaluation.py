"""A run's last step is evaluated although it was committed before it became the last."""

from functools import partial

import pytest

import meshcut
from meshcut.runtime.history.location import read_events
from meshcut.runtime.launch.request import Cluster
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes
NEEDS_A_SCRATCH_DIR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Agents cannot join a scratch run.")
JOB = """
import meshcut, numpy as np

def build(mesh):
    valid = meshcut.Evaluation(lambda total, x: {"loss": x.mean() + total}, np.ones(8, np.int32), 4)
    return meshcut.Job(mesh, lambda key: 0, np.int32, lambda total, x: (total + x, {}), evaluations={"valid": valid})
"""


@pytest.mark.parametrize("has_others", [False, pytest.param(True, marks=NEEDS_A_SCRATCH_DIR)])
def test_a_command_with_no_step_to_take_evaluates_the_last_once(tmp_path, has_others):
    (file := tmp_path / "job.py").write_text(JOB)
    train = partial(meshcut.train, file, {"data": 2}, steps=3, run_dir=tmp_path / "run")
    others = Cluster(listen=f"127.0.0.1:{free_ports(1)}", secret_file=tmp_path / "secret", workers=1)
    train()
    assert train(eval_every=10, cluster=others if has_others else None).evaluation == {"valid/loss": 4}
    train(eval_every=10)
    assert [event["step"] for event in read_events(tmp_path / "run") if event["event"] == "eval"] == [3]

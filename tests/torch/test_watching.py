"""A PyTorch job's histograms, images and text."""

import pytest

from tests.commits.support import meshcut
from tests.runtime.commands import train
from tests.runtime.test_monitoring import tensorboard_values
from tests.runtime.test_watching import JOB, assert_has_media


@pytest.mark.processes
def test_media_reach_tensorboard_and_do_not_fail_a_check(tmp_path):
    flags = "--set", "library=torch"
    with train(tmp_path / "run", *flags, "--tensorboard", tmp_path / "curves", steps=1, mesh="data=2", job=JOB) as run:
        assert sum(run.result()["metrics"]["grads"]["histogram"]["counts"]) == 40
    assert_has_media(tensorboard_values(tmp_path / "curves"), "train", step=1, batch=0)
    meshcut("check", JOB, "--mesh", "data=2", "--as-written", *flags)

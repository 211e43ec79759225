"""The program's id changes whenever agents have to load the program again."""

from dataclasses import replace

import numpy as np
import safetensors.numpy

from meshcut.runtime.launch.prepare import prepare_run
from meshcut.runtime.launch.request import Cluster, Training
from tests.runtime.commands import JOB


def test_an_agent_that_outlived_a_command_cannot_take_the_next_ones_program_for_its_own(tmp_path):
    training = Training(JOB, {"data": 1, "model": 1}, steps=5, run_dir=tmp_path / "run")
    safetensors.numpy.save_file({"count": np.ones((), np.int32)}, weights := str(tmp_path / "weights.safetensors"))

    def program_id(**changes) -> str:
        return prepare_run(replace(training, **changes), Cluster(), training.job_source, say=print).program.id

    assert program_id() == program_id(commit_every=2)
    assert len({program_id(), program_id(init_from=weights), program_id(step_deadline_s=60.0)}) == 3

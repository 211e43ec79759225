"""The program's id changes whenever agents have to load the program again."""

import sys
from dataclasses import replace

import numpy as np
import safetensors.numpy

import meshcut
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
    earlier = program_id(init_from=weights)
    safetensors.numpy.save_file({"count": np.zeros((), np.int32)}, weights)
    assert program_id(init_from=weights) != earlier


JOB_WITH_A_LIBRARY = """
import jax.numpy as jnp, numpy as np, meshcut, edited_library

def build(mesh):
    floor, name = open(edited_library.__file__ + ".floor").read().split()
    return meshcut.Job(
        mesh, lambda key: jnp.ones(4), edited_library.batch, lambda state, batch: (state + batch, {name: batch}), {},
        evaluate=lambda state, batch: jnp.maximum(state, float(floor)).sum(), eval_batch=np.float32,
    )
"""


def test_a_library_outside_the_jobs_folder_and_the_evaluation_are_part_of_the_id(tmp_path, monkeypatch):
    (job := tmp_path / "jobs" / "job.py").parent.mkdir()
    job.write_text(JOB_WITH_A_LIBRARY)
    monkeypatch.syspath_prepend(tmp_path)
    training = Training(job, {"data": 1}, steps=5, run_dir=tmp_path / "run", eval_every=1)

    def prepare(later_batches: int, floor: int, metric: str = "loss"):
        (tmp_path / "edited_library.py").write_text(
            f"import numpy\nbatch = lambda i: numpy.float32(i * {later_batches})"
        )
        (tmp_path / "edited_library.py.floor").write_text(f"{floor} {metric}")
        prepared = prepare_run(training, Cluster(), training.job_source, say=print)
        sys.modules.pop("edited_library", None)
        return prepared

    first, edited = prepare(1, 2), prepare(100, 2)
    assert len({first.program.id, edited.program.id, prepare(1, 3).program.id, prepare(1, 2, "x").program.id}) == 4
    assert first.run.key != edited.run.key
    assert replace(edited, replaces=first.run).job_changes == ["its source has been edited"]


def test_the_answers_of_place_are_part_of_the_id(tmp_path):
    job = meshcut.Job({"d": 1}, lambda key: 0, meshcut.data.Examples(np.arange(99), 2), lambda total, x: (total, {}))

    def program_id(**place) -> str:
        training = Training(job, {"d": 1}, steps=5, run_dir=tmp_path / "run", place=place)
        return prepare_run(training, Cluster(), training.job_source, say=print).program.id

    assert program_id(data=8) == program_id(data=8)
    assert len({program_id(), program_id(data=8), program_id(data=80)}) == 3

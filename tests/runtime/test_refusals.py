"""A resume is refused before anything is written, for its true cause, and with advice that works."""

import re
import sys
from dataclasses import replace
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest
from safetensors.numpy import save_file

from meshcut import commits, runtime
from meshcut.backends.native import determinism
from meshcut.commits.failures import Compacted
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.weights import Weights
from meshcut.runtime.launch.data_check import DataCheck
from meshcut.runtime.launch.prepare import prepare_run
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.run_record import record_run
from tests.runtime.commands import files_of

JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh, rate="0.1"):
    loss = lambda w, x: jnp.mean(jax.lax.scan(lambda h, w: (jnp.tanh(h @ w), None), x, w)[0] ** 2)
    step = lambda s, x: ({"w": s["w"] - float(rate) * jax.grad(loss)(s["w"], x)}, {})
    init = lambda key: {"w": jax.random.normal(key, (16, 64, 64)) / 8}
    return meshcut.Job(mesh, init, lambda n: np.ones((8192, 64), np.float32), step, {}, {"": P("d")})
"""


def prepare(training: Training, say=print):
    return prepare_run(training, Cluster(workers=0), training.job_source, say)


@pytest.fixture
def training(tmp_path) -> Training:
    """A run that has been recorded, and has no commit yet."""
    (job := tmp_path / "deep_job.py").write_text(JOB)
    training = Training(job, {"d": 2}, steps=1, run_dir=tmp_path / "run")
    record_run(training, Cluster(), prepare(training))
    return training


def refusal_of(training: Training) -> str:
    """Returns the refusal, after checking that it has changed nothing and that its advice is accepted."""
    before = files_of(Path(training.run_dir))
    with pytest.raises(BadInput) as refused:
        prepare(training)
    assert files_of(Path(training.run_dir)) == before
    advice = re.search(r"--allow-change ([a-z,]+)", str(refused.value))[1]
    prepare(replace(training, allow_changes=frozenset(advice.split(","))))
    return str(refused.value)


def test_a_coordinator_with_another_jaxlib_is_refused_although_it_has_no_workers(training, monkeypatch):
    monkeypatch.setattr(determinism, "_libraries", lambda old=determinism._libraries: old() | {"jaxlib": "99"})
    assert "jaxlib is 99 here" in refusal_of(training)
    monkeypatch.setattr("jax.__version__", "99")
    message = refusal_of(replace(training, settings={"rate": "0.2"}))
    assert message.index("numerics:") < message.index("program:") and "jax from" in message
    with pytest.raises(BadInput, match=r"(?s)jaxlib is 99 here.*also fails.*could not convert"):
        prepare(replace(training, settings={"rate": "broken"}))


def test_one_refusal_names_every_change_and_repeats_those_that_were_allowed(training):
    changed = replace(training, seed=1, settings={"rate": "0.2"}, engine="jax", allow_changes=frozenset({"engine"}))
    assert "--allow-change program,seed,engine" in refusal_of(changed)


def test_another_mesh_excuses_no_other_change(training):
    moved = replace(training, mesh={"d": 4}, allow_changes=frozenset({"mesh"}))
    prepare(moved)
    assert "--allow-change program,mesh." in refusal_of(replace(moved, settings={"rate": "0.2"}))
    assert "--allow-change program,mesh." in refusal_of(replace(training, mesh={"d": 4}, settings={"rate": "0.2"}))


def test_what_follows_from_the_mesh_is_told_from_a_change_that_no_source_or_setting_shows(tmp_path, monkeypatch):
    by_mesh = JOB.replace("float(rate)", 'mesh["d"] * float(os.environ["RATE"])').replace("8192", '8 * mesh["d"]')
    (job := tmp_path / "scaled_job.py").write_text("import os" + by_mesh)
    monkeypatch.setenv("RATE", "0.1")
    training = Training(job, {"d": 2}, steps=1, run_dir=tmp_path / "run")
    record_run(training, Cluster(), prepare(training))
    assert "--allow-change mesh." in refusal_of(moved := replace(training, mesh={"d": 4}))
    monkeypatch.setenv("RATE", "0.2")
    assert "--allow-change program,mesh." in refusal_of(moved)


def test_allowing_another_program_does_not_excuse_other_data(training):
    Path(training.job).write_text(JOB.replace("np.ones(", "np.zeros(").replace("** 2", "** 4"))
    assert "--allow-change program,data." in refusal_of(replace(training, allow_changes=frozenset({"program"})))


def test_flags_that_ask_for_another_plan_are_not_ignored(training):
    assert "--microbatches 4" in refusal_of(replace(training, compiler_options={"microbatches": 4}))
    cap = prepare(training).program.bundle.peak_bytes // 2
    assert "more memory than the cap" in refusal_of(replace(training, compiler_options={"memory": cap}))


@pytest.mark.processes
def test_the_flags_of_a_plan_may_be_repeated_or_left_out_and_its_rewrites_are_reported(training):
    forced = replace(training, compiler_options={"microbatches": 4}, allow_changes=frozenset({"plan"}))
    result = runtime.train(forced)
    assert result.rewrites
    for same in (training, replace(forced, allow_changes=frozenset())):
        prepared = prepare(same)
        assert (prepared.run.plan_hash, prepared.run.plan_flags) == (result.plan_hash, {"microbatches": 4})


@pytest.mark.processes
def test_a_refusal_creates_no_directory_and_mends_no_history(training, tmp_path):
    with pytest.raises(BadInput, match="never committed"):
        runtime.train(replace(training, run_dir=tmp_path / "new", from_step=3))
    assert not (tmp_path / "new").exists()
    (tmp_path / "run/events.jsonl").write_bytes(b'{"time":1,"ev')
    before = files_of(tmp_path / "run")
    with pytest.raises(BadInput, match="seed"):
        runtime.train(replace(training, seed=1))
    assert files_of(tmp_path / "run") == before


@pytest.mark.processes
def test_nothing_is_a_refusal_once_the_run_has_been_written_to(training, monkeypatch):
    def refuse(*_, **__):
        raise BadInput("too late")

    monkeypatch.setattr("meshcut.runtime.launch.train.wait_for_outcome", refuse)
    with pytest.raises(MeshcutError, match="too late") as failed:
        runtime.train(training)
    assert failed.value.exit_code == 1


def test_the_source_that_is_frozen_is_the_one_that_was_run(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path[:])
    (helper := tmp_path / "edited_helper.py").write_text("SIZE = 1\n")
    edits = f"    __import__('os').system('echo edited | tee {tmp_path}/edited_job.py > {helper}')\n    loss ="
    (job := tmp_path / "edited_job.py").write_text(text := "import edited_helper" + JOB.replace("    loss =", edits))
    try:
        code = prepare(Training(job, {"d": 1}, steps=1, run_dir=tmp_path / "run")).program.code
    finally:
        sys.modules.pop("edited_helper", None)
    texts = {entry.path: entry.content for entry in code.entries}
    assert (texts[code.job_file].decode(), texts[code.modules["edited_helper"]]) == (text, b"SIZE = 1\n")
    assert commits.open_log(tmp_path / "run").run is None


def test_the_weights_to_start_from_are_part_of_the_run_and_of_its_program_even_after_a_commit(training):
    weights = Path(training.run_dir).with_name("weights.safetensors")
    save_file({"w": np.zeros((16, 64, 64), np.float32)}, weights)
    plain, warm = prepare(training), prepare(replace(training, init_from=str(weights)))
    assert plain.run.key != warm.run.key
    record_run(training, Cluster(), warm)
    (log := commits.open_log(training.run_dir)).begin_generation("a leader")
    log.commit(1, [0] * warm.run.schema.mesh.size)
    later = prepare(training).program
    assert (later.id, later.weights.sources) == (warm.program.id, (Weights(weights),))


def forge(training: Training, **fields) -> None:
    """Changes the run's record, as someone could who can write to its log."""
    log = commits.open_log(training.run_dir)
    log.begin_generation("forger", "")
    log.record_run(msgspec.structs.replace(log.run, **fields), None)


def test_the_log_gives_the_compiler_no_option(training, monkeypatch):
    def warm_up(_, numerics, builds):
        raise KeyError(sorted(numerics))

    forge(training, numerics=determinism.detect() | {"option xla_gpu_cuda_data_dir": '"/tmp"'})
    monkeypatch.setattr("meshcut.backends.host.platform.HostPlatform.warm_up", warm_up)
    with pytest.raises(KeyError) as asked:
        prepare(replace(training, compiler_options={"cache": False}))
    assert asked.value.args == (sorted(determinism.detect()),)


def test_the_log_cannot_name_a_private_file_as_the_weights(training):
    weights = Path(training.run_dir).with_name("private.safetensors")
    save_file({"w": np.zeros((16, 64, 64), np.float32)}, weights)
    called = commits.open_log(training.run_dir).run.invocation
    named = commits.InitialWeights((Weights(weights),), arrays={}, stamps={})
    forge(training, invocation=msgspec.structs.replace(called, weights=named))
    with pytest.raises(BadInput, match="give --init-from again"):
        prepare(training)


def test_a_command_is_not_refused_because_the_log_was_compacted_while_it_built_the_job(training):
    overtaken = [Compacted("The run has gone on."), mock.DEFAULT]
    with mock.patch("meshcut.runtime.launch.prepare.DataCheck", wraps=DataCheck, side_effect=overtaken) as check:
        assert prepare(training).run.key == commits.open_log(training.run_dir).run.key
    stale, fresh = (call.args[-1] for call in check.call_args_list)
    assert fresh is not stale

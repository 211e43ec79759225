"""Whatever uses a commit goes by the record under which it was made, and not by the run's latest."""

import json
import shutil
from pathlib import Path
from unittest import mock

import pytest

import meshcut
from meshcut import commits
from meshcut.errors import MeshcutError
from meshcut.runtime.launch import prepare
from meshcut.runtime.launch.request import Training
from meshcut.runtime.launch.run_record import record_run
from meshcut.runtime.launch.train import _check
from meshcut.runtime.services import admission
from tests.runtime.test_audit import Run

pytestmark = pytest.mark.processes

OLD_RUNS = Path(__file__).with_name("old_runs")
PROGRAM = frozenset({"program"})


def train(run_dir, steps, rate, **flags):
    job, settings = OLD_RUNS / "described_job.py", {"rate": str(rate)}
    meshcut.train(job, mesh={"data": 1}, steps=steps, run_dir=run_dir, settings=settings, observers=[], **flags)


def exported_rate(run_dir, step=None):
    meshcut.export(run_dir, out := run_dir.parent / "model", step, huggingface=True)
    return json.loads((out / "config.json").read_text())["rate"]


def test_a_commit_keeps_its_own_config_and_is_gone_back_to_with_its_own_job(tmp_path, monkeypatch):
    train(run_dir := tmp_path / "run", 2, rate=1)
    train(run_dir, 4, rate=10, allow_changes=PROGRAM)
    with monkeypatch.context() as patch, pytest.raises(MeshcutError, match="not mounted"):
        patch.setenv("FAILING_BATCH", "2")
        train(run_dir, 4, rate=100, from_step=2, allow_changes=PROGRAM)
    assert [exported_rate(run_dir, step) for step in (2, 4)] == [1, 10]
    with pytest.raises(meshcut.BadInput, match="Give the total"):
        train(run_dir, 1, rate=1, from_step=2)
    with pytest.raises(meshcut.BadInput, match="--allow-change program"):
        train(run_dir, 3, rate=10, from_step=2)
    train(run_dir, 3, rate=1, from_step=2)
    assert [commit.step for commit in commits.open_log(run_dir).commits] == [2, 3]


def test_the_one_description_of_a_released_run_serves_only_its_own_program(tmp_path):
    run_dir = shutil.copytree(OLD_RUNS / "1bebcaf0-described", tmp_path / "run")
    assert exported_rate(run_dir) == 10
    train(run_dir, 6, rate=100, allow_changes=PROGRAM | {"numerics", "plan"})
    assert [exported_rate(run_dir, step) for step in (4, 6)] == [10, 100]
    with pytest.raises(meshcut.BadInput, match="--steps 2 and --fork-from"):
        exported_rate(run_dir, 2)
    train(tmp_path / "fork", 2, rate=1, fork_from=f"{run_dir}@2")
    assert exported_rate(tmp_path / "fork") == 1


def test_commits_of_a_failed_audit_are_not_exported_until_the_change_is_accepted(tmp_path):
    (run := Run(run_dir := tmp_path / "run")).commit(100)
    run.lead(run.request())
    run.commit(110)
    with pytest.warns(UserWarning, match="recheck has yet to confirm"):
        meshcut.export(run_dir, out := tmp_path / "out.safetensors")
    run.finish(changed={50})
    for _ in range(2):  # Another command's recheck, which has only begun, does not clear them.
        with pytest.raises(meshcut.BadInput, match="Name step 100"):
            meshcut.export(run_dir, out)
        run.lead(run.request())
    assert meshcut.export(run_dir, out, 100) == 100
    run.lead(run.request(is_waived=True))
    assert meshcut.export(run_dir, out) == 110


def test_a_change_that_the_other_coordinator_has_just_recorded_is_not_refused(tmp_path, monkeypatch):
    train(run_dir := tmp_path / "run", 1, rate=1)
    training = Training(OLD_RUNS / "described_job.py", {"data": 1}, 2, run_dir, settings={"rate": "01"})
    cluster = meshcut.Cluster(listen="127.0.0.1:1", coordinators=("127.0.0.1:1", "127.0.0.1:2"), workers=0)
    prepare_run = prepare.prepare_run

    def prepare_beside_a_twin(*arguments):
        record_run(training, cluster, prepared := prepare_run(*arguments))
        return prepared

    monkeypatch.setattr(prepare, "prepare_run", prepare_beside_a_twin)
    welcome = mock.Mock(identity=commits.open_log(run_dir).identity)
    monkeypatch.setattr(admission, "ask_identities", mock.AsyncMock(return_value=[welcome]))
    prepared = _check(training, cluster, training.job_source, None, mock.Mock(until_commit=None))
    assert prepared.run.key == commits.open_log(run_dir).run.key != prepared.replaces.key

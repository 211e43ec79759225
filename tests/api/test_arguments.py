"""`plan`, `check` and `train` take a job in the same ways, and ignore nothing that they are given."""

import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
from safetensors.numpy import load_file

import meshcut
from tests.cli.mistaken import build

JOB_FILE, SETTINGS = Path(__file__).parents[1] / "cli" / "mistaken.py", {"mistake": "none"}


@pytest.mark.processes
def test_a_job_file_goes_from_a_plan_to_its_weights(tmp_path):
    given, events = {"devices": 2, "settings": SETTINGS, "workers_per_machine": 2}, []
    plan, checked = meshcut.plan(JOB_FILE, **given), meshcut.check(JOB_FILE, **given)
    assert plan.compiled.bundle.target.devices_per_machine == 2
    assert repr(checked).startswith("Passed: on devices=2") and checked.bundle.plan_hash == plan.plan_hash
    assert meshcut.train(JOB_FILE, steps=2, run_dir=tmp_path, **given).plan_hash == plan.plan_hash
    assert meshcut.train(JOB_FILE, steps=1, run_dir=tmp_path, observers=[events.append], **given).committed_step == 2
    assert "Nothing is left to do: step 2" in events[-1]["text"]
    assert meshcut.export(tmp_path, tmp_path / "weights.safetensors") == 2
    assert load_file(tmp_path / "weights.safetensors")["w"].shape == (1024, 512)


@pytest.mark.parametrize("name", ["plan", "check", "train"])
def test_arguments_that_do_not_go_together_are_refused(name, tmp_path):
    call = partial(getattr(meshcut, name), **({"steps": 1, "run_dir": tmp_path} if name == "train" else {}))
    job = build({"data": 2}, **SETTINGS)
    for given in ({"devices": 8}, {"settings": SETTINGS}):
        with pytest.raises(meshcut.BadInput, match="built already"):
            call(job, **given)
    with pytest.raises(meshcut.BadInput, match="Say where to run"):
        call(JOB_FILE)
    with pytest.raises(meshcut.BadInput, match="is a function"):
        call(build)


def test_a_misspelt_option_is_refused():
    with pytest.raises(meshcut.BadInput, match="no option `memroy`"):
        meshcut.plan(JOB_FILE, devices=2, memroy="1GB")


def test_a_notebook_can_complete_the_public_names():
    assert {"Job", "check", "data", "export", "jit", "plan", "train"} <= set(dir(meshcut))
    assert all(getattr(meshcut, name) for name in dir(meshcut))


def test_importing_meshcut_or_its_runtime_does_not_import_jax():
    code = "import sys, meshcut.runtime, meshcut.cli.plan_flags; sys.exit('jax' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def test_train_can_start_its_other_processes_before_it_imports_jax():
    code = "import sys, meshcut.cli.train as train\nwith train.planning_progress(): sys.exit('jax' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0

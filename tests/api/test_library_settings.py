"""A job file is refused if, and only if, it depends on something that its caller has told a library."""

import decimal
import importlib
import subprocess
import sys
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import pytest

import meshcut

pytestmark = pytest.mark.processes

JOB = """
import decimal, os, jax, jax.numpy as jnp, numpy as np, meshcut
RATE, ROW, START, TABLE = 1, 1, 0.0, jnp.arange(3.0) * 2
{}
def build(mesh):
    step = lambda w, x: (w + RATE * x * TABLE[1], dict(rate=RATE))
    return meshcut.Job(mesh, lambda key: jnp.float32(START), lambda n: np.float32(ROW), step)
"""


def plan(folder, line):
    (folder / "job.py").write_text(JOB.format(line))
    jnp.ones(3).sum()  # A fork cannot compile after this.
    return meshcut.plan(folder / "job.py", {"x": 1})


@pytest.mark.parametrize("line", ["RATE = np.get_printoptions()['precision']", "ROW = decimal.getcontext().prec"])
def test_a_setting_that_changes_the_job_is_refused(tmp_path, line):
    with np.printoptions(precision=3), decimal.localcontext(prec=5):
        with pytest.raises(meshcut.BadInput, match="has told a library"):
            plan(tmp_path, line)
        assert plan(tmp_path, "").plan_hash


@pytest.mark.parametrize("rate", ["{} * float(TABLE[1])", "np.asarray(jax.random.normal(jax.random.key({}))).item()"])
def test_a_setting_is_refused_although_the_build_needs_the_value_of_a_jax_array(tmp_path, rate):
    with np.printoptions(precision=3):
        with pytest.raises(meshcut.BadInput, match="has told a library"):
            plan(tmp_path, "RATE = " + rate.format("np.get_printoptions()['precision']"))
        assert plan(tmp_path, "RATE = " + rate.format(8)).plan_hash


@pytest.mark.parametrize(
    "row", ["n > END", "n > 9 and np.get_printoptions()['precision']", "n == 99 and END", "n == 7 and END"]
)
def test_a_setting_that_shows_only_in_a_late_batch_is_refused(tmp_path, row):
    (tmp_path / "job.py").write_text(JOB.format("END = decimal.getcontext().prec").replace("(ROW)", f"({row})"))
    with decimal.localcontext(prec=50), np.printoptions(precision=3), pytest.raises(meshcut.BadInput, match="has told"):
        meshcut.train(tmp_path / "job.py", {"x": 1}, steps=100, run_dir=tmp_path / "run")


def test_a_job_that_is_random_in_any_process_is_accepted(tmp_path):
    assert plan(tmp_path, "START = np.random.default_rng().random()").plan_hash


@pytest.mark.filterwarnings("ignore:.*each import gives")
def test_a_global_that_no_two_imports_share_is_refused_if_the_job_depends_on_it(tmp_path, monkeypatch):
    (tmp_path / "unsteady_config.py").write_text("import os\nSEED = os.getpid()")
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("unsteady_config").SEED = 5
    try:
        assert plan(tmp_path, "import unsteady_config").plan_hash
        with pytest.raises(meshcut.BadInput, match=r"unsteady_config\.SEED"):
            plan(tmp_path, "from unsteady_config import SEED as RATE")
    finally:
        del sys.modules["unsteady_config"]


def test_a_scripts_flags_are_refused_before_a_run_is_made(tmp_path):
    flags = "from absl import flags; flags.DEFINE_float('rate', 1, ''); flags.FLAGS({})"
    (tmp_path / "job.py").write_text(
        JOB.format("from absl import flags\nRATE = flags.FLAGS.rate if 'rate' in flags.FLAGS else 1.0")
    )
    call = "; import meshcut; meshcut.train('job.py', {'x': 1}, steps=1, run_dir='run')"
    script = flags.format(["sweep", "--rate=3"]) + call
    done = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "has told a library" in done.stderr and not list(tmp_path.glob("run/*.json"))


def test_a_setting_that_shows_only_in_the_second_batch_is_refused(tmp_path):
    (tmp_path / "job.py").write_text(JOB.format("").replace("(ROW)", "(n * decimal.getcontext().prec)"))
    with decimal.localcontext(prec=5), pytest.raises(meshcut.BadInput, match="has told a library"):
        meshcut.plan(tmp_path / "job.py", {"x": 1})


def test_the_comparison_runs_none_of_the_callers_finalizers(tmp_path, monkeypatch):
    (tmp_path / "scratch_paths.py").write_text("import tempfile\nSCRATCH = tempfile.TemporaryDirectory()")
    monkeypatch.syspath_prepend(tmp_path)
    folder = Path(importlib.import_module("scratch_paths").SCRATCH.name)
    try:
        assert plan(tmp_path, "").plan_hash and folder.exists()
    finally:
        sys.modules.pop("scratch_paths").SCRATCH.cleanup()

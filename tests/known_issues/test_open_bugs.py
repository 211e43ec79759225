"""Shows open bugs that have no other home. docs/limits.md describes each."""

import contextlib
import subprocess
import sys

import numpy as np
import pytest

import meshcut

pytestmark = pytest.mark.processes

JOB = """
import jax.numpy as jnp, numpy as np, meshcut
{}
def build(mesh):
    return meshcut.Job(mesh, lambda _: jnp.zeros(()), lambda _: np.float32(1), lambda w, x: (w, {{"rate": x * RATE}}))
"""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def train(folder, steps, *flags):
    command = [
        sys.executable,
        "-m",
        "meshcut.cli",
        "train",
        "job.py",
        "--mesh=x=1",
        "--run-dir=run",
        f"--steps={steps}",
    ]
    return subprocess.run([*command, *flags], cwd=folder, capture_output=True, text=True)


@known_issue("A job file does not see what its caller has told a library other than JAX or Gin.")
def test_a_job_file_sees_or_refuses_a_librarys_setting(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB.format("RATE = np.get_printoptions()['precision']"))
    with np.printoptions(precision=3), contextlib.suppress(meshcut.BadInput):
        assert meshcut.train(job, {"x": 1}, steps=1, run_dir=tmp_path / "run").metrics["rate"] == 3

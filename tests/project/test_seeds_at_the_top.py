"""A job's file runs once in a process, and each `open` still begins with the seeds that its top has set."""

import subprocess
import sys

import pytest

from tests.project.support import write

pytestmark = pytest.mark.processes

JOB = """
import random, numpy as np, meshcut
{}
def build(mesh):
    drawn = np.int32([{}])
    return meshcut.Job(mesh, lambda key: np.int32(0), lambda n: drawn.sum(), lambda w, x: (w + x, dict(x=x)))
"""
SWEEP = """
import meshcut, numpy as np
{}
for seed in 0, 1:
    np.random.seed(seed)
    with meshcut.open("job.py", {{"d": 1}}, run_dir=str(seed), observers=[]) as run:
        print(run.step()["x"])
"""


def drawn(folder, top, draws, before=""):
    write(folder, {"job.py": JOB.format(top, draws), "helper.py": "import numpy as np; np.random.seed(0)"})
    return subprocess.check_output([sys.executable, "-c", SWEEP.format(before)]).split()


def test_a_seed_at_the_top_of_a_job_holds_for_a_second_open(tmp_path):
    top = "import helper; random.seed(0); rng = np.random.default_rng(0)"
    first, second = drawn(tmp_path, top, "np.random.randint(10**6), random.randrange(10**6), rng.integers(10**6)")
    assert first == second


def test_so_does_one_of_pytorchs(tmp_path):
    pytest.importorskip("torch")
    first, second = drawn(tmp_path, "import torch; torch.manual_seed(0)", "torch.randint(10**6, ()).item()")
    assert first == second


@pytest.mark.parametrize("top", ["np.random.rand()", "import helper"])
def test_a_top_that_sets_no_seed_leaves_the_callers_alone(top, tmp_path):
    first, second = drawn(tmp_path, top, "np.random.randint(10**6)", before="import helper")
    assert first != second

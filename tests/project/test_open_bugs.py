"""The open bugs of the project's copy, and of naming a job's file from Python."""

import subprocess
import sys

import numpy as np
import pytest

import meshcut
from tests.project.support import submitted, write

pytestmark = pytest.mark.processes

JOB = """
import numpy as np, meshcut
{}
def build(mesh):
    drawn = np.random.randint(10**6)
    return meshcut.Job(mesh, lambda key: np.int32(0), lambda n: np.int32({}), lambda w, x: (w + x, dict(x=x)))
"""


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@open_bug("Only the files that the job reads as it is built are compared.")
def test_an_edit_does_not_reach_a_late_read_by_an_absolute_path(tmp_path):
    write(tmp_path, {"rate": "1"})
    start = submitted(tmp_path, "late = lambda: int(open(ORIGINAL + '/rate').read())")
    write(tmp_path, {"rate": "100"})
    if start() != 4:
        pytest.fail("the edit was trained")


@open_bug("Only Python's listings hide the copy's links.")
def test_find_sees_the_large_files_beside_a_job(tmp_path):
    write(tmp_path, {"large.bin": " " * 2_000_000})
    if submitted(tmp_path, "RATE = subprocess.check_output('find -type f', shell=True).count(b'large.bin')")() != 4:
        pytest.fail("the file was skipped")


@open_bug("Only a sample of the batches is compared.")
def test_a_librarys_setting_is_refused_although_only_one_late_batch_uses_it(tmp_path):
    write(tmp_path, {"job.py": JOB.format("", "n == 77 and np.get_printoptions()['precision']")})
    with np.printoptions(precision=3), pytest.raises(meshcut.BadInput, match="has told a library"):
        meshcut.train("job.py", {"d": 1}, steps=100, run_dir="run", observers=[])


@open_bug("The top of the file runs once.")
def test_a_seed_at_the_top_of_a_job_holds_for_a_second_open(tmp_path):
    write(tmp_path, {"job.py": JOB.format("np.random.seed(0)", "drawn")})
    program = """
import meshcut
for name in "ab":
    with meshcut.open("job.py", {"d": 1}, run_dir=name, observers=[]) as run:
        print(run.step()["x"])
"""
    first, second = subprocess.check_output([sys.executable, "-c", program]).split()
    if first != second:
        pytest.fail("the second job has drawn another number")

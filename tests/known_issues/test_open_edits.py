"""Shows the open bugs in which a job trains on something else than it was given. docs/limits.md describes each."""

import contextlib
import subprocess
import sys

import numpy as np

import meshcut
from tests.known_issues.support import STILL_OPEN, job_in, shows
from tests.runtime.commands import train

pytestmark = STILL_OPEN


def test_an_edit_reaches_no_late_batch(tmp_path):
    place = "elsewhere.txt"
    job = job_in(
        tmp_path,
        f"""
        def build(mesh):
            def batch(n):
                while n == 3 and not os.path.exists({str(tmp_path / "go")!r}):
                    time.sleep(0.02)
                return np.int32(open({str(tmp_path / place)!r}).read() if n == 3 else 1)
            return meshcut.Job(mesh, lambda key: 0, batch, lambda total, x: (total + x, {{"sum": total + x}}))
        """,
    )
    (tmp_path / place).write_text("1")
    with train(tmp_path / "run", job=job, mesh="data=1", steps=4) as run:
        run.await_event("step")
        (tmp_path / place).write_text("100")
        (tmp_path / "go").touch()
        run.wait()
        shows(run.events("step")[-1]["metrics"]["sum"] > 4)


def test_a_librarys_setting_reaches_an_unsampled_batch_or_is_refused(tmp_path):
    job = """
    def build(mesh):
        batch = lambda n: np.int32(n == 77 and np.get_printoptions()["precision"])
        return meshcut.Job(mesh, lambda key: 0, batch, lambda total, x: (total + x, {"sum": total + x}))
    """
    with np.printoptions(precision=3), contextlib.suppress(meshcut.BadInput):
        shows(meshcut.train(job_in(tmp_path, job), {"data": 1}, steps=80, run_dir=tmp_path / "run").metrics["sum"] != 3)


NOTEBOOK = """
import meshcut, job
for name in "ab":
    with meshcut.open("job.py", {"data": 1}, run_dir=name, observers=[]) as run:
        print(run.step()["example"])
"""


def test_a_second_open_of_an_imported_job_has_the_same_split(tmp_path):
    job = """
    np.random.seed(0)
    def build(mesh):
        split = np.int32(np.random.permutation(1000))
        return meshcut.Job(mesh, lambda key: 0, lambda n: split[n], lambda total, x: (total + x, {"example": x}))
    """
    done = subprocess.run([sys.executable, "-c", NOTEBOOK], cwd=job_in(tmp_path, job).parent, capture_output=True)
    shows(len(set(done.stdout.split())) > 1)
    assert done.stdout, done.stderr

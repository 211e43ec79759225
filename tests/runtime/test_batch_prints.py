"""A `batch` that prints outlives the reader of the command's output."""

import os
import subprocess
import sys
from pathlib import Path

JOB = """
import numpy as np, meshcut

def build(mesh):
    return meshcut.Job(mesh, lambda key: 0, lambda n: print(n, flush=True) or np.int32(n), lambda w, x: (w + x, {}))
"""


def test_a_print_that_nobody_reads_does_not_end_the_run(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB)
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "w") as unread:
        for steps in ("3", "4"):  # The second command rechecks the first's batches.
            words = "train", job, "--mesh", "data=1", "--steps", steps, "--run-dir", tmp_path / "run"
            subprocess.run(
                [Path(sys.executable).with_name("meshcut"), *words], stdout=unread, stderr=unread, check=True
            )

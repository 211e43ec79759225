"""A job whose evaluation has trouble with its batch 2."""

import os
import time
from pathlib import Path

import numpy as np

import meshcut


def build(mesh, trouble, marks):
    def held_out(number):
        if number == 2 and trouble == "raises":
            raise OSError("no such file")
        if number == 2 and trouble == "crashes":
            os._exit(3)
        if number == 2 and not (mark := Path(marks, "blocked")).exists():
            mark.touch()
            while not Path(marks, "released").exists():
                time.sleep(0.05)
        with open(Path(marks, "made"), "a") as log:
            print(os.getpid(), number, file=log)
        return np.full(2, number, np.int32)

    valid = meshcut.Evaluation(lambda state, x: {"total": meshcut.Sum(x.sum())}, held_out, count=5)
    return meshcut.Job(
        mesh, lambda key: 0, lambda n: np.int32([n, n]), lambda w, x: (w + x.sum(), {}), evaluations={"valid": valid}
    )

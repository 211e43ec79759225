"""A job whose sum after four steps shows which text it has run, and a way to start it as a launcher does."""

import os
from pathlib import Path

import msgspec

from meshcut.deploy.mandate import Mandate, Planned
from tests.commits.support import meshcut, meshcut_json
from tests.runtime.commands import eventually, train

JOB = """
import importlib.machinery, importlib.util, inspect, json, multiprocessing, os, pathlib, runpy, subprocess, sys, time
import jax.numpy as jnp, numpy as np, meshcut

HERE, ORIGINAL = os.path.dirname(__file__), {folder!r}
FILE = HERE + "/settings.py"
RATE, late = 1, lambda: 1
{text}

def batch(number):
    while number == 3 and not os.path.exists(ORIGINAL + "/edited"):
        time.sleep(0.02)
    return np.int32(late() if number == 3 else 1)

def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.int32(0), batch, lambda x, b: (x + RATE * b, dict(sum=x + RATE * b)))
"""


def settings(rate):
    return f"RATE = {rate}\r\ndef rate():\r\n    return {rate}\r\n"


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def sum_if_edited_while_running(folder, text, file):
    write(folder, {"job.py": JOB.format(folder=str(folder), text=text)})
    file.write_text(settings(1))
    with train(folder / "run", job=folder / "job.py", mesh="d=1", steps=4) as run:
        eventually(lambda: run.events("step") or run.process.poll() is not None)
        file.write_text(settings(1000))
        (folder / "edited").touch()
        run.result()
        return run.events("step")[-1]["metrics"]["sum"]


def submitted(folder, text):
    """Plans the job as a launcher does, and returns a function that starts it as one does."""
    write(folder, {"job.py": JOB.format(folder=str(folder), text=text), "settings.py": settings(1), "edited": ""})
    command, reply = ("train", folder / "job.py", "--mesh", "d=1", "--run-dir", folder / "run"), folder / "planned"
    meshcut(*command, "--steps", 4, "--dry-run", environment=os.environ | Mandate(code_path=str(reply)).offer())
    code = msgspec.msgpack.decode(Path(reply).read_bytes(), type=Planned).code
    environment = os.environ | code.offer() | Mandate(submission="mark").offer()

    def start(steps=4, exit_code=0):
        said = meshcut(*command, "--steps", steps, environment=environment, exit_code=exit_code)
        return said if exit_code else meshcut_json("status", folder / "run")["metrics"]["sum"]

    return start

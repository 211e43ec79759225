"""What the tests of open bugs share."""

import textwrap

import pytest

from tests.runtime.commands import train


class StillOpen(Exception):
    """The bug has shown, as opposed to a failure on the way there."""


STILL_OPEN = pytest.mark.xfail(strict=True, raises=StillOpen, reason="a known issue")


def shows(is_bug):
    if is_bug:
        raise StillOpen


def job_in(folder, text):
    (folder / "project").mkdir()
    head = "import json, os, time, jax, jax.numpy as jnp, numpy as np, meshcut\nfrom meshcut.data import *\n"
    (job := folder / "project" / "job.py").write_text(head + textwrap.dedent(text))
    return job


def trained(folder, text, steps, *flags, mesh="data=1"):
    """Returns the command, which has ended, and what it has said."""
    with train(folder / "run", *flags, job=job_in(folder, text), mesh=mesh, steps=steps) as run:
        run.wait()
        return run, run.errors

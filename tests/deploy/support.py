"""What the tests of the launchers share."""

import contextlib

import psutil
import pytest

from checker.lab.bucket import KEY_ID, SECRET_KEY
from meshcut.storage.cloud.bucket import Bucket
from tests.runtime.commands import JOB, Command

STEPS = 240
needs_hosts = pytest.mark.needs("sshd", "mount", "unshare", "mounts")


def submit(run_dir, *flags, steps=STEPS, job=JOB) -> Command:
    mesh = "--mesh", "data=2,model=2", "--workers-per-machine", 2
    return Command("submit", job, *mesh, "--steps", steps, "--json", *flags, run_dir=run_dir)


def command_lines(processes) -> str:
    lines = []
    for process in processes:
        with contextlib.suppress(psutil.Error):
            lines.append(" ".join(process.cmdline()))
    return "\n".join(lines)


def connection_to(run, name):
    (found,) = [one for one in run.process.children() if name in command_lines([one]).split()]
    return found


def assert_no_credentials(*texts: str, bucket: str | None = None) -> None:
    stored = [Bucket(bucket).get(name)[0].decode(errors="replace") for name in Bucket(bucket).walk()] if bucket else []
    assert not [text for text in (*texts, *stored) if KEY_ID in text or SECRET_KEY in text]

"""Drives the real commands from outside, as a user or a scheduler would."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import textwrap
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from meshcut.runtime import read_events
from tests.support import processes

JOB = Path(__file__).with_name("job.py")
STEPS = 600
RANKS = {0, 1, 2, 3}
ABORT_BOUND_S = 10
PATIENCE_S = 240


def eventually(condition: Callable, patience_s: float = PATIENCE_S):
    deadline = time.monotonic() + patience_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)
    return result


class Command(contextlib.AbstractContextManager):
    def __init__(self, *arguments, run_dir: Path, prefix=()) -> None:
        self.run_dir = run_dir
        self._stdout, self._stderr = tempfile.TemporaryFile("a+"), tempfile.TemporaryFile("a+")  # noqa: SIM115
        command = [*prefix, sys.executable, "-m", "meshcut.cli", *map(str, arguments), "--run-dir", str(run_dir)]
        self.process = processes.Popen(command, stdout=self._stdout, stderr=self._stderr, stdin=subprocess.DEVNULL)

    def __exit__(self, *_) -> None:
        self.kill_all()
        print(self.errors)
        self._stdout.close()
        self._stderr.close()

    @property
    def errors(self) -> str:
        self._stderr.seek(0)
        return self._stderr.read()

    def family(self) -> list[psutil.Process]:
        return [self.process, *self.process.children(recursive=True)]

    def kill_all(self) -> None:
        processes.kill_all(processes.family_of(self.process))
        self.process.wait()

    def wait(self) -> int:
        return self.process.wait(PATIENCE_S)

    def result(self, exit_code: int = 0) -> dict:
        assert self.wait() == exit_code, self.errors
        assert "Traceback" not in self.errors
        self._stdout.seek(0)
        return json.loads(self._stdout.read().splitlines()[-1])

    def refusal(self, exit_code: int = 2) -> str:
        assert self.wait() == exit_code, self.errors
        assert "Traceback" not in self.errors
        return self.errors

    def events(self, name: str, since: float = 0.0) -> list[dict]:
        return [event for event in read_events(self.run_dir) if event["event"] == name and event["time"] >= since]

    def await_event(self, name: str, since: float = 0.0) -> dict:
        def found() -> list[dict]:
            ended = self.process.poll() is not None
            events = self.events(name, since)
            assert events or not ended, self.errors
            return events

        return eventually(found)[0]

    def pid(self, event: str, **fields) -> int:
        return [each["pid"] for each in self.events(event) if fields.items() <= each.items()][-1]

    def await_aborts(self, ranks: set[int], since: float) -> list[dict]:
        """Each of these ranks must report, and in time."""
        eventually(lambda: ranks <= {event["rank"] for event in self.events("abort", since)}, 3 * ABORT_BOUND_S)
        aborts = self.events("abort", since)
        first = {event["rank"]: event for event in reversed(aborts) if event["rank"] in ranks}
        assert max(event["time"] for event in first.values()) - since <= ABORT_BOUND_S, aborts
        return list(first.values())

    def await_recovery(self, since: float) -> None:
        """It must go on from the latest commit, and then commit again."""
        resume = self.await_event("resume", since)
        commits = [event["step"] for event in self.events("commit") if event["time"] <= resume["time"]]
        assert resume["step"] == max(commits, default=0)
        self.await_event("commit", resume["time"])

    def await_recovery_on_local_disks(self, since: float) -> None:
        """The same, where a commit that lands as its generation fails is reported only once it has been healed."""
        resume = self.await_event("resume", since)
        eventually(lambda: any(event["step"] > resume["step"] for event in self.events("commit", resume["time"])))
        commits = self.events("commit")
        assert all(event["step"] <= resume["step"] for event in commits if event["time"] <= resume["time"])
        assert resume["step"] in (event["step"] for event in commits)


def train(run_dir: Path, *arguments, steps: int = STEPS, mesh: str = "data=2,model=2", job=JOB, prefix=()) -> Command:
    return Command("train", job, "--mesh", mesh, "--steps", steps, "--json", *arguments, run_dir=run_dir, prefix=prefix)


def in_service(folder, service, patch):
    """Returns a command's prefix under which one of its services runs some code first."""
    code = f"import sys\nif 'meshcut.runtime.services.{service}' in sys.orig_argv:\n"
    (folder / "sitecustomize.py").write_text(code + textwrap.indent(textwrap.dedent(patch), "    "))
    return "env", f"PYTHONPATH={os.pathsep.join([str(folder), *sys.path])}"


def is_gone(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def files_of(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

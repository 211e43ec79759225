"""Runs the real commands for one case, in a directory of its own, and observes them from outside."""

import contextlib
import hashlib
import json
import os
import pickle
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from tests.fuzz.jobs.case import Case, Flags
from tests.fuzz.jobs.plain_loop import Reference

ROOT = Path(__file__).parents[3]
PATIENCE_S = 800
JOB_FILE = """\
import sys

sys.path.append({root!r})
from tests.fuzz.jobs.assemble import FuzzedJob
from tests.fuzz.jobs.case import draw_case

{preamble}

def build(mesh, data="0"):
    return FuzzedJob(draw_case({seed}, {dropped!r}), mesh, int(data))
"""


class NoReference(Exception):
    """JAX itself cannot run the job on one device, so there is nothing to compare with."""


@dataclass
class Outcome:
    """What one command did."""

    exit_code: int | None
    """None if it had to be killed."""
    output: str
    errors: str
    events: list[dict[str, Any]]
    """Those that it added to the run's history."""
    worker_peak_bytes: int
    """The highest `VmHWM` that was seen in /proc for any of its workers."""
    changed: set[Path]
    """The files and directories of any run that it created, changed or deleted."""

    @property
    def summary(self) -> dict[str, Any]:
        """The object that `--json` prints."""
        return json.loads(self.output.splitlines()[-1])

    def named(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["event"] == name]


class Workspace:
    """The directory of one case, with its job file, run directory, compile cache and a script of its commands."""

    def __init__(
        self,
        directory: Path,
        case: Case,
        python: str = sys.executable,
        preamble: str = "",
        other_jax: Path | None = None,
    ) -> None:
        """`python` has the Meshcut to test. `preamble` is code for the job file, such as a planted fault."""
        self.other_jax = other_jax
        """A directory with another release of JAX, for resumes that must be refused."""
        self.directory, self._case, self._python = directory, case, python
        self.run_dir, self.cache = directory / "run", directory / "cache"
        self._settings = {"JAX_PLATFORMS": "cpu", "JAX_ENABLE_X64": str(int(case.x64))}
        self._environment = os.environ | self._settings | {"XDG_CACHE_HOME": str(self.cache), "MESHCUT_REHEARSAL": "1"}
        self._events_read = 0
        dropped = frozenset(index for index, part in enumerate(case.parts) if part is None)
        text = JOB_FILE.format(root=str(ROOT), preamble=preamble, seed=case.seed, dropped=dropped)
        (directory / "job.py").write_text(text)
        self.script = [f"export {name}={value}" for name, value in self._settings.items()]

    def reference(self) -> Reference:
        """Runs the plain loop."""
        case_path, result_path = self.directory / "case.pickle", self.directory / "reference.pickle"
        case_path.write_bytes(pickle.dumps(self._case))
        code = "from tests.fuzz.jobs.plain_loop import main; main()"
        command = [self._python, "-c", code, case_path, result_path]
        done = subprocess.run(command, cwd=ROOT, env=self._environment, capture_output=True, text=True)
        if done.returncode:
            raise NoReference(done.stderr[-1500:])
        with result_path.open("rb") as file:
            result_path.unlink()
            return pickle.load(file)

    def meshcut(
        self, *arguments: Any, flags: Flags | None = None, packages: Path | None = None, cache: str = "cache"
    ) -> Outcome:
        """Runs a command to its end, and meanwhile reads its workers' memory from the kernel."""
        settings = {"XDG_CACHE_HOME": str(self.directory / cache)}
        if packages:
            settings["PYTHONPATH"] = os.pathsep.join(filter(None, [str(packages), os.environ.get("PYTHONPATH")]))
        files = self._saved_files()
        words = [*map(str, arguments), *(str(word) for pair in (flags or {}).items() for word in pair)]
        unusual = [f"{name}={value}" for name, value in settings.items() if value != self._environment.get(name)]
        self.script.append(shlex.join([*unusual, "meshcut", *words]))
        output, errors = self.directory / "stdout", self.directory / "stderr"
        with output.open("w") as stdout, errors.open("w") as stderr:
            streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
            command = [self._python, "-m", "meshcut.cli", *words]
            process = psutil.Popen(command, cwd=self.directory, env=self._environment | settings, **streams)
        events: list[dict[str, Any]] = []
        peak_bytes, deadline = 0, time.monotonic() + PATIENCE_S
        try:
            while (exit_code := process.poll()) is None and time.monotonic() < deadline:
                events += self._new_events()
                workers = [event["pid"] for event in events if event["event"] == "worker_started"]
                peak_bytes = max([peak_bytes, *(_peak_bytes(pid) for pid in workers)])
                time.sleep(0.02)
        finally:
            _kill_family(process)
        changed = {path for path, *_ in files ^ self._saved_files()}
        events += self._new_events()
        return Outcome(exit_code, output.read_text(), errors.read_text(), events, peak_bytes, changed)

    def beside(self, name: str) -> "Workspace":
        """Returns a workspace for another run of the same case, whose commands join this one's script."""
        (self.directory / name).mkdir()
        other = Workspace(self.directory / name, self._case, self._python)
        other.script = self.script
        self.script.append(f"cd {name}")
        return other

    @contextlib.contextmanager
    def agent(
        self, coordinator: str, machine: str, workers: int, settings: dict[str, str]
    ) -> Iterator[tuple[Path, psutil.Popen]]:
        """Runs a second machine with these environment variables. Yields the file with its secret, and its command."""
        secret = self.directory / "secret"
        secret.touch(mode=0o600)
        secret.write_text(os.urandom(32).hex())
        words = ["agent", "--run-dir=run", f"--coordinators={coordinator}", f"--machine={machine}"]
        words += [f"--workers={workers}", f"--secret-file={secret}"]
        self.script.append(shlex.join([*map("=".join, settings.items()), "meshcut", *words]) + " &")
        streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
        command = [self._python, "-m", "meshcut.cli", *words]
        process = psutil.Popen(command, cwd=self.directory, env=self._environment | settings, **streams)
        try:
            yield secret, process
        finally:
            _kill_family(process)

    def fork_run(self) -> str:
        """Copies the run's directory, and returns the copy's name. One in an earlier copy's place is a backup."""
        name = f"fork{len(list(self.directory.glob('fork*')))}"
        shutil.copytree(self.run_dir, self.directory / name)
        self.script.append(f"cp -r run {name}")
        return name

    def _saved_files(self) -> set[tuple[Path, int, int, bytes]]:
        """Returns the path, mode, modification time and hash of everything in the run's directory, and in `new`."""
        roots = [root for root in (self.run_dir, self.directory / "new") if root.exists()]
        return {
            (path, path.stat().st_mode, path.stat().st_mtime_ns, _hash_of(path))
            for root in roots
            for path in (root, *root.rglob("*"))
        }

    def _new_events(self) -> list[dict[str, Any]]:
        try:
            with (self.run_dir / "events.jsonl").open("rb") as file:
                file.seek(self._events_read)
                lines = [line for line in file.read().splitlines(keepends=True) if line.endswith(b"\n")]
        except FileNotFoundError:
            return []
        self._events_read += sum(map(len, lines))
        return [json.loads(line) for line in lines]


def _hash_of(path: Path) -> bytes:
    return hashlib.sha1(path.read_bytes()).digest() if path.is_file() else b""


def _peak_bytes(pid: int) -> int:
    with contextlib.suppress(OSError):
        if found := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) * 1024
    return 0


def _kill_family(process: psutil.Popen) -> None:
    if process.poll() is None:
        for member in (*process.children(recursive=True), process):
            with contextlib.suppress(psutil.NoSuchProcess):
                member.kill()
        process.wait()

"""The Meshcut under test, and the job that it is given."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]


@dataclass(frozen=True)
class System:
    command: tuple[str, ...] = (str(Path(sys.executable).with_name("meshcut")),)
    source: str | None = None
    """A directory that holds a built `meshcut` package, to be used instead of the installed one."""
    cache: str | None = None
    engine: str = "native"
    stand_in: str | None = None
    """The accelerator, such as "h100", for which CPU workers stand in."""
    audit: float | None = None
    """The share of the steps that every run repeats. None leaves Meshcut's default."""

    def train_flags(self, workload: "Workload") -> list[str]:
        flags = [f"--target={self.stand_in}", "--stand-in"] if self.stand_in else []
        flags += [] if self.audit is None else [f"--audit={self.audit}"]
        return [*flags, *workload.jax_flags] if self.engine == "jax" else flags

    def environment(self) -> dict[str, str]:
        settings = {"PYTHONPATH": self.source, "XDG_CACHE_HOME": self.cache, "JAX_PLATFORMS": "cpu"}
        settings["MESHCUT_REHEARSAL"] = "1"  # The lab's machines share one host, and keep their runs in memory.
        return {**os.environ, **{name: value for name, value in settings.items() if value}}


@dataclass(frozen=True)
class Workload:
    mesh: str = "data=3,model=2"
    workers_per_machine: int = 2
    commit_every: int | str = 5
    settings: dict[str, str] = field(default_factory=dict)
    is_large: bool = False
    """Its state is too large to keep a copy for every step."""
    file: str = "job.py"
    flags: tuple[str, ...] = ()
    """The flags that shape its plan."""
    jax_flags: tuple[str, ...] = ()
    """On the jax engine these follow `flags`, and override them."""

    @property
    def path(self) -> Path:
        return Path(__file__).with_name(self.file)

    def arguments(self, **overrides: str) -> list[str]:
        settings = [f"--set={name}={value}" for name, value in {**self.settings, **overrides}.items()]
        mesh = [f"--mesh={self.mesh}", f"--workers-per-machine={self.workers_per_machine}"]
        return [str(self.path), *mesh, *self.flags, *settings]


def version() -> str:
    if shutil.which("git") is None:
        return "unknown"
    done = subprocess.run(["git", "describe", "--always", "--dirty"], cwd=REPOSITORY, capture_output=True, text=True)
    return done.stdout.strip() or "unknown"

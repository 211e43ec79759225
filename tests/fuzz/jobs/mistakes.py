"""Commands that Meshcut must refuse, which the fuzzer tries on a run between one `train` and the next."""

from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from tests.fuzz.jobs.case import Flags

TRAIN = ("train", "job.py", "--run-dir", "run", "--steps", "99")


@dataclass(frozen=True)
class Mistake:
    """A command line that is wrong for the run."""

    name: str
    command: tuple[str, ...] = TRAIN
    flags: Flags = field(default_factory=dict)
    """They replace the run's own flags of the same names, if the command is `train`."""
    exit_code: int = 2
    packages: Path | None = None
    """A directory whose packages take the place of the installed ones."""


def draw_mistakes(rng: Random, flags: Flags, directory: Path, other_jax: Path | None) -> list[Mistake]:
    """Returns one wrong `train` and one other wrong command. `flags` are those that the run was given."""
    axis, size = flags["--mesh"].split(",")[0].split("=")
    other_mesh = flags["--mesh"].replace(f"{axis}={size}", f"{axis}={1 + int(size) % 2}", 1)
    changes = {
        "seed": {"--seed": 77},
        "engine": {"--engine": "native" if flags.get("--engine") == "jax" else "jax"},
        "mesh": {"--mesh": other_mesh},
    }
    several = rng.sample(list(changes), 2)
    trains = [
        *(Mistake(name, flags=changed) for name, changed in changes.items()),
        Mistake("two changes", flags=changes[several[0]] | changes[several[1]]),
        Mistake("cap", flags={"--memory": 1}, exit_code=3),
        Mistake("going back", flags={"--from-step": 98}),
        Mistake("stages", flags={"--stages": 97}),
        Mistake("weights", flags={"--from-step": 0, "--init-from": "absent.safetensors"}),
        Mistake("SciPy", packages=_upgraded_scipy(directory)),
        Mistake("SciPy, going back", flags={"--from-step": 0, "--keep": 1}, packages=_upgraded_scipy(directory)),
        Mistake(
            "a new run that goes back", ("train", "job.py", "--run-dir", "new", "--steps", "9"), {"--from-step": 2}
        ),
    ]
    if other_jax:
        trains += [Mistake("JAX", packages=other_jax)] * 4
        trains += [Mistake("JAX, going back", flags={"--from-step": 0}, packages=other_jax)] * 2
    others = [
        Mistake("export of no step", ("export", "run", "out.safetensors", "--step", "98")),
        Mistake("export into the log", ("export", "run", "run/log/out.safetensors")),
        Mistake("export of no run", ("export", "new", "out.safetensors")),
        Mistake("status of no run", ("status", "new")),
        Mistake(
            "agent", ("agent", "--run-dir", "run", "--workers", "1", "--coordinators", ":1", "--secret-file", "no")
        ),
    ]
    return [rng.choice(trains), rng.choice(others)]


def _upgraded_scipy(directory: Path) -> Path:
    """Makes a directory that gives SciPy another version number, which is all that Meshcut compares."""
    (info := directory / "upgraded" / "scipy-99.0.dist-info").mkdir(parents=True, exist_ok=True)
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: scipy\nVersion: 99.0\n")
    return info.parent

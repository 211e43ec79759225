"""Draws a case from a seed: the parts of a job, and the commands to run it with."""

from dataclasses import dataclass, field
from random import Random
from typing import Any

from tests.fuzz.jobs.parts import WEIGHTS, Part

MESHES = (
    {"d": 1},
    {"d": 2},
    {"d": 2},
    {"d": 3},
    {"d": 3},
    {"d": 5},
    {"d": 7},
    {"data": 2, "model": 2},
    {"data": 3, "model": 2},
    {"data": 1, "model": 3},
    {"x": 2, "y": 1, "z": 3},
    {"x": 2, "y": 2, "z": 2},
)
MESHES_FOR_LARGE_JOBS = ({"d": 1}, {"d": 2}, {"d": 2}, {"d": 3}, {"data": 1, "model": 2})
"""Few workers, so that each holds much and the machine does not."""

Flags = dict[str, Any]


@dataclass
class Resume:
    """A later `meshcut train` on the same run directory."""

    steps: int
    left_out: set[str]
    """The flags of the first command that this one does not repeat."""
    new_mesh: dict[str, int] | None
    clears_cache: bool


@dataclass
class Case:
    """Everything that a seed decides, apart from the job's containers and sharding rules."""

    seed: int
    parts: list[Part | None]
    """None stands for a part that was dropped to make a failing case smaller."""
    x64: bool
    mesh: dict[str, int]
    steps: int
    flags: Flags
    resumes: list[Resume] = field(default_factory=list)
    cap_share: float | None = None
    """If given, `--memory` is this share of what the plan needs without a cap."""
    runs_check: bool = False
    changes_inputs: bool = False

    @property
    def last_step(self) -> int:
        return self.resumes[-1].steps if self.resumes else self.steps

    @property
    def changes_program_at(self) -> int | None:
        """The first step for which `jax.jit` would compile another computation."""
        return min(filter(None, (part.changes_program_at for part in self.parts if part)), default=None)


def draw_case(seed: int, dropped: frozenset[int] = frozenset()) -> Case:
    """Draws a case. Any `len(WEIGHTS)` seeds in a row have every kind of part between them."""
    rng = Random(seed)
    x64 = rng.random() < 0.12
    first = list(WEIGHTS)[seed % len(WEIGHTS)]
    others = rng.choices(list(WEIGHTS), list(WEIGHTS.values()), k=rng.randint(0, 1 if first.is_large else 5))
    parts = [kind.draw(rng, x64) for kind in (first, *others)]
    meshes = MESHES_FOR_LARGE_JOBS if first.is_large else MESHES
    kept = [None if index in dropped else part for index, part in enumerate(parts)]
    case = Case(seed, kept, x64, rng.choice(meshes), rng.randint(1, 4), _draw_flags(rng))
    for _ in range(rng.choice((0, 1) if first.is_large else (0, 1, 1, 1, 2))):
        left_out = {flag for flag in (*case.flags, "--memory") if rng.random() < (0.15 if flag in IDENTITY else 0.6)}
        new_mesh = rng.choice(meshes) if rng.random() < 0.15 else None
        case.resumes.append(Resume(case.last_step + rng.randint(1, 3), left_out, new_mesh, rng.random() < 0.2))
    case.cap_share = rng.choice((1.0, 1.0, 0.8)) if rng.random() < 0.2 else None
    case.runs_check = not first.is_large and rng.random() < 0.15
    case.changes_inputs = not first.is_large and rng.random() < 0.15
    return case


IDENTITY = ("--seed", "--engine", "--set")
"""The flags that decide a run's values. A resume that leaves one out may be refused, but must not use the default."""


def _draw_flags(rng: Random) -> Flags:
    choices = {
        "--seed": (None, 1, 2**31 - 1),
        "--engine": (None, None, "jax"),
        "--set": (None, None, "data=7"),
        "--commit-every": (None, 1, 1, 2, 3),
        "--keep": (None, None, 0, 0, 1, 3),
        "--eval-every": (None, 1, 2),
        "--workers-per-machine": (None, None, None, 1, 2),
        "--on-nan": (None, None, "continue"),
    }
    drawn = {flag: rng.choice(values) for flag, values in choices.items()}
    return {flag: value for flag, value in drawn.items() if value is not None}

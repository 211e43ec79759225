"""Each bug is planted in a copy of the package, and the black-box checker must name a promise that it breaks."""

import shutil
from pathlib import Path
from typing import NamedTuple

import pytest

import meshcut
from checker import report
from checker.campaign import run_campaign
from checker.schedule import Scenario
from checker.system import System
from meshcut import _solver
from tests.support.needs import needs_checker


class Bug(NamedTuple):
    file: str
    replacements: dict[str, str]
    layout: str
    faults: list[str]
    promises: set[str]
    """One of these must be found broken."""
    commits_blindly: bool = False
    """Whether the leader also stops looking for the shards before a commit, which would hide this bug."""
    trusts_replicas: bool = False
    """Whether it also stops comparing replicas, for the same reason."""


BLIND_COMMITS = {"if missing := self._shards.find_missing(save, request.checksums):": "if missing := None:"}
TRUSTED_REPLICAS = {"for camps in sets.values() if len(camps) > 1]": "for camps in ()]"}


BUGS = {
    "a commit before its shards are synced": Bug(
        "commits/disk.py",
        {"disk.sync(file)\n": "replace or disk.sync(file)\n"},
        "single",
        ["power-loss-everywhere"] * 2,
        {"synced-first", "no-lost-commit"},
        commits_blindly=True,
    ),
    "an unfenced old generation": Bug(
        "commits/log/log.py",
        {
            "if winner.writer != self._writer and": "if False and",
            "if successor.writer != self._writer:": "if False:",
            "if not overtake and self._own_generation != self.generation:": "if False:",
            "if self._head.latest and step < self._head.latest.step:": "if False:",
        },
        "shared-spare",
        ["pause-leader-in-commit"] * 2,
        {"fencing"},
        commits_blindly=True,
    ),
    "a shard from another step": Bug(
        "runtime/worker/snapshot.py",
        {"self.keep(state)": "(rank == 1 and save.step % 2 == 0) or self.keep(state)"},
        "single",
        ["kill-worker"] * 2,
        {"whole-steps", "same-bits"},
        trusts_replicas=True,
    ),
    "an abort that comes late": Bug(
        "runtime/protocol/messages/timing.py",
        {"silence_s: float = 5.0": "silence_s: float = 10.5", "abort_by_s: float = 9.0": "abort_by_s: float = 15.0"},
        "shared",
        ["pause-worker", "partition"],
        {"abort"},
    ),
    "an understated memory bound": Bug(
        "backends/bounds.py",
        {"target, _held_by_training(executables))": "target, HeldBytes())"},
        "heavy",
        ["kill-worker"],
        {"memory"},
    ),
}


def plant(bug: Bug, source: Path) -> None:
    shutil.copytree(Path(meshcut.__file__).parent, source / "meshcut", ignore=shutil.ignore_patterns("__pycache__"))
    # An editable install keeps the native modules elsewhere, and has a finder that would outrank this copy.
    for module in Path(_solver.__file__).parent.glob("*.so"):
        shutil.copy(module, source / "meshcut")
    (source / "sitecustomize.py").write_text(
        "import sys\nsys.meta_path[:] = [each for each in sys.meta_path if 'meshcut' not in type(each).__module__]\n"
    )
    edit(source / "meshcut" / bug.file, bug.replacements)
    if bug.commits_blindly:
        edit(source / "meshcut" / "runtime/services/log_keeper.py", BLIND_COMMITS)
    if bug.trusts_replicas:
        edit(source / "meshcut" / "commits/shards/replicas.py", TRUSTED_REPLICAS)


def edit(path: Path, replacements: dict[str, str]) -> None:
    text = path.read_text()
    for old, new in replacements.items():
        assert text.count(old) == 1, f"{path.name} has changed, so this bug must be planted anew"
        text = text.replace(old, new)
    path.write_text(text)


@pytest.mark.processes
@needs_checker
@pytest.mark.parametrize("name", BUGS)
def test_the_checker_catches(name, tmp_path):
    bug = BUGS[name]
    plant(bug, tmp_path / "source")
    system = System(source=str(tmp_path / "source"), cache=str(tmp_path / "cache"))
    scenario = Scenario("planted", bug.layout, [[fault] for fault in bug.faults])
    verdict = run_campaign(system, [scenario], tmp_path / "records", lanes=2)
    assert {violation.promise for violation in verdict.violations} & bug.promises, report.summary(verdict)

"""The kernel's figure for a real worker's memory stays within the bound that was printed at compile time."""

import os
import signal
from pathlib import Path

import pytest

from tests.runtime.commands import Command
from tests.support.examples import EXAMPLES, SIZED

pytestmark = pytest.mark.processes


def train(example: str, size: str, mesh: str, steps: int, run_dir: Path) -> Command:
    options = "--set", f"size={size}", "--mesh", mesh, "--steps", steps, "--commit-every", 2, "--json"
    return Command("train", EXAMPLES / f"{example}.py", *options, run_dir=run_dir)


@pytest.mark.parametrize("example", SIZED)
def test_every_example_stays_within_its_bound(example, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES)
    axes = list(__import__(example).MESHES["tiny"][0])
    mesh = ",".join(f"{axis}={2 if axis == axes[0] else 1}" for axis in axes)
    with train(example, "tiny", mesh, 5, tmp_path) as command:
        result = command.result()
    assert result["measured_process_bytes"] <= result["process_bytes"]


def test_the_bound_is_tight_and_holds_through_saves_an_abort_and_a_restore(tmp_path):
    with train("decoder", "small", "data=4,model=4", 6, tmp_path) as command:
        command.await_event("commit")
        os.kill(command.events("worker_started")[0]["pid"], signal.SIGKILL)
        result = command.result()
    assert result["failures"] == 1
    idle_bound = result["process_bytes"] - result["peak_bytes"]
    assert 0.7 * result["peak_bytes"] <= result["measured_process_bytes"] - idle_bound <= result["peak_bytes"]

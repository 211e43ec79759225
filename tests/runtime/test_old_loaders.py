"""A run of 0.3.0, which took loaders apart, resumes if the loop gives its batches, and otherwise with one flag.

old_runs/0.3.0-loaders.tar.xz has a run of loaders_job.py for each kind:

    meshcut train loaders_job.py --mesh data=1 --machine alpha --keep 1 --run-dir KIND --set kind=KIND --steps 10
"""

import tarfile
from pathlib import Path

import pytest

from tests.runtime.commands import train

OLD_RUNS = Path(__file__).with_name("old_runs")


@pytest.fixture
def resume(tmp_path, kind):
    if kind != "mixture":
        pytest.importorskip("grain" if kind == "grain" else "torch")
    with tarfile.open(OLD_RUNS / "0.3.0-loaders.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")

    def command(steps, *flags):
        """Whether these changes are needed depends on JAX's version and the processor."""
        flags = f"--set=kind={kind}", "--allow-change=numerics,program,plan", *flags
        return train(tmp_path / kind, *flags, job=OLD_RUNS / "loaders_job.py", mesh="data=1", steps=steps)

    return command


def new_rows(command):
    with command as run:
        run.result()
        return [row for event in run.events("step") if event["step"] > 10 for row in event["metrics"]["rows"]]


@pytest.mark.parametrize("kind", ["ordered", "grain", "mixture"])
def test_it_resumes_as_it_is(kind, resume):
    wanted = {"ordered": list(range(12, 20)), "mixture": [18, 220, 222, 118, 117, 17, 104, 115, 4, 15, 219, 223]}
    if kind == "grain":
        wanted[kind] = list(pytest.importorskip("grain").MapDataset.range(30).shuffle(seed=1))[12:20]
    new_rows(resume(11))
    assert new_rows(resume(12)) == wanted[kind]


@pytest.mark.parametrize(("kind", "count"), [("filled", 6), ("shuffled", 8)])
def test_or_else_goes_on_from_its_place_with_the_flag_that_is_named(kind, count, resume):
    with resume(11) as run:
        assert "add --place data=keep" in run.refusal()
    new_rows(resume(11, "--place=data=keep"))
    rows = new_rows(resume(12))
    assert len(set(rows)) == count and (kind == "shuffled" or rows == list(range(10, 16)))

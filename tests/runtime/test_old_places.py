"""Runs that earlier releases wrote go on at the right place in their data, even if those releases had moved it.

Each archive old_runs/*-moved.tar.xz is named for the release that made it, and has a run of moved_job.py for each kind:

    meshcut train moved_job.py --mesh data=1 --machine alpha --keep 1 --run-dir KIND --set kind=KIND \\
        --set size=3 --steps 6

Those of "examples", "stream", "tokens", "turns" and "wrapped" took their first four steps with size=2, but for
66007733, which could not move a source. That of "shuffled" had --seed 5.
"""

import tarfile
from pathlib import Path

import pytest

from tests.runtime.commands import files_of, train

pytestmark = pytest.mark.processes

OLD_RUNS = Path(__file__).with_name("old_runs")
NEXT_ROWS = {
    "examples": [14, 15, 16, 17, 18, 19],
    "stream": [14, 15, 16, 17, 18, 19],
    "tokens": [14, 15, 16, 17, 18, 19],
    "schedule": [15, 16, 17, 18, 19, 20],
    "lengths": [12, 14],
    "turns": [7, 8, 9, 1007, 1008, 1009],
    "wrapped": list(range(14, 22)),
    "stages": [15, 16, 17, 18, 19, 20],
}
UNMOVED = [18, 19, 20, 21, 22, 23]
CASES = [
    *(("0.2.0", kind, rows) for kind, rows in NEXT_ROWS.items()),
    *(("1bebcaf0", kind, rows) for kind, rows in (NEXT_ROWS | {"stages": UNMOVED}).items()),
    ("66007733", "examples", UNMOVED),
    ("66007733", "stream", UNMOVED),
    ("66007733", "turns", [9, 10, 11, 1009, 1010, 1011]),
]


def unpacked(release: str, kind: str, folder: Path) -> Path:
    with tarfile.open(OLD_RUNS / f"{release}-moved.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder / kind


def resume(run_dir: Path, *flags, kind="", size=3, steps=8, changes=""):
    """Whether the first three changes are needed depends on JAX's version and the processor."""
    settings = (
        f"--set=kind={kind or run_dir.name}",
        f"--set=size={size}",
        f"--allow-change=numerics,program,plan{changes}",
    )
    return train(run_dir, *settings, *flags, job=OLD_RUNS / "moved_job.py", mesh="data=1", steps=steps)


def rows_after_the_commit(command) -> list[int]:
    with command as run:
        run.result()
        return [row for event in run.events("step") if event["step"] > 6 for row in event["metrics"]["rows"]]


@pytest.mark.parametrize(("release", "kind", "rows"), CASES, ids=[f"{case[0]}-{case[1]}" for case in CASES])
def test_an_old_run_goes_on_with_its_next_example(release, kind, rows, tmp_path):
    run_dir = unpacked(release, kind, tmp_path)
    if release == "0.2.0":  # The second command finds the cursor that the first has made, and rechecks from it.
        rows_after_the_commit(resume(run_dir, steps=7))
    assert rows_after_the_commit(resume(run_dir)) == rows


@pytest.mark.parametrize(("release", "kind"), [("0.2.0", "tokens"), ("0.2.0", "schedule"), ("1bebcaf0", "examples")])
def test_a_fork_of_an_old_run_may_have_another_batch_size(release, kind, tmp_path):
    parent, plain = unpacked(release, kind, tmp_path), "examples" if kind == "schedule" else kind
    fork = resume(tmp_path / "fork", "--fork-from", parent, kind=plain, size=1)
    assert rows_after_the_commit(fork) == NEXT_ROWS[kind][:2]


@pytest.mark.parametrize(
    ("release", "kind", "advice", "answer", "first"),
    [
        ("0.2.0", "stream", "data=keep to go on with example 14", "keep", 14),
        ("66007733", "examples", "does not show how far", "18", 18),
    ],
)
def test_a_change_that_an_old_commit_cannot_vouch_for_needs_an_answer(release, kind, advice, answer, first, tmp_path):
    before = files_of(run_dir := unpacked(release, kind, tmp_path))
    with resume(run_dir, size=1, changes=",data") as run:
        assert advice in run.refusal()
    assert files_of(run_dir) == before
    assert rows_after_the_commit(resume(run_dir, f"--place=data={answer}", size=1)) == [first, first + 1]


@pytest.mark.parametrize("release", ["0.2.0", "1bebcaf0", "66007733"])
def test_an_old_runs_function_is_not_given_another_batch_size(release, tmp_path):
    with resume(unpacked(release, "turns", tmp_path), size=1, changes=",data") as run:
        assert "source.starting" in run.refusal()


def test_an_old_run_keeps_the_shuffle_that_ignored_its_seed(tmp_path):
    pytest.importorskip("torch")
    from meshcut.data import shuffled

    command = resume(unpacked("0.2.0", "shuffled", tmp_path), "--seed=5", changes=",state")
    assert rows_after_the_commit(command) == [shuffled(position, 100, "0") for position in range(18, 24)]

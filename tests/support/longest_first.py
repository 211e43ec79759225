"""A pytest plugin that starts the longest tests first, so that none of them is left running alone at the end.

tests/durations.txt has the seconds of each test function's longest case. Run as a program, which `make durations`
does, this module updates that file from the reports of the last `make test`.
"""

from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.support import lanes, machine, phases

DURATIONS = Path(__file__).parents[1] / "durations.txt"
UNKNOWN_S = 30
"""A new test counts as fairly long. Starting a short test early costs nothing, and starting a long one late does."""


def read(path: Path) -> dict[str, int]:
    return {name: int(seconds) for name, seconds in map(str.split, path.read_text().splitlines())}


def in_order(items: list, durations: dict[str, int], workers: int) -> list:
    """xdist starts by giving each worker two neighbours in the list, so each of the first gets a short one."""

    def urgency(item) -> tuple[bool, int]:
        return bool(item.get_closest_marker("first")), durations.get(item.nodeid.partition("[")[0], UNKNOWN_S)

    queue = sorted(items, key=urgency, reverse=True)
    for worker in range(workers if len(queue) >= 2 * workers else 0):
        queue.insert(2 * worker + 1, queue.pop())
    return queue


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if workers := getattr(config, "workerinput", {}).get("workercount"):
        in_lanes = [item for item in items if machine.is_ci() and lanes.has_lane(item.nodeid)]
        queued = [item for item in items if not (in_lanes and lanes.has_lane(item.nodeid))]
        items[:] = in_order(queued, read(DURATIONS), workers) + in_lanes


def update(path: Path, reports: list[Path]) -> None:
    """Keeps the time of a test that did not run, unless the test is gone."""
    measured: dict[str, int] = {}
    for case in (case for report in reports for case in ElementTree.parse(report).iter("testcase")):
        if case.find("skipped[@type='pytest.skip']") is None and case.get("classname"):
            name = f"{case.get('classname').replace('.', '/')}.py::{case.get('name').partition('[')[0]}"
            measured[name] = max(measured.get(name, 0), int(float(case.get("time"))))
    durations = sorted((read(path) | measured).items())
    path.write_text("".join(f"{name} {seconds}\n" for name, seconds in durations if _exists(name)))


def _exists(name: str) -> bool:
    file, _, function = name.partition("::")
    return Path(file).exists() and f"def {function}(" in Path(file).read_text()


if __name__ == "__main__":
    if not (reports := list(phases.FOLDER.glob("*.xml"))):
        raise SystemExit(f"There is no report in {phases.FOLDER}. Run `make test` or `.ci/run` first.")
    update(DURATIONS, reports)

"""A pytest plugin that has a failed test explain itself.

It adds the last events of the test's runs to its report. Under `make test` it also keeps the report, the events and
the logs in build/phases/failed at once, and phases.py ends the output with each test's first error.
"""

import contextlib
import os
import re
import shutil
import zlib
from pathlib import Path

import pytest

KEPT_IN = "MESHCUT_FAILED_TESTS"
"""The variable that names the folder."""
LAST_EVENTS = 25
MOST_FILES, MOST_BYTES = 100, 20 << 20

_folder = pytest.StashKey[str | None]()


def pytest_configure(config):
    """Takes the variable away from the tests, some of which run failing tests of their own."""
    inherited = getattr(config, "workerinput", {}).get(KEPT_IN)
    config.stash[_folder] = os.environ.pop(KEPT_IN, inherited)
    if config.stash[_folder] and not hasattr(config, "workerinput"):
        config.pluginmanager.register(_Keeper(Path(config.stash[_folder])))


@pytest.hookimpl(optionalhook=True)
def pytest_configure_node(node):
    node.workerinput[KEPT_IN] = node.config.stash[_folder]


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed and (own := getattr(item, "funcargs", {}).get("tmp_path")):
        with contextlib.suppress(OSError):  # The test may have broken its disk on purpose.
            for file in _records_in(own):
                name = file.relative_to(own)
                if file.name == "events.jsonl":
                    report.sections.append((f"The last events of {name}, without steps", _last_events(file)))
                if folder := item.config.stash[_folder]:
                    (copy := _place(Path(folder), item.nodeid) / name).parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(file, copy)
    return report


class _Keeper:
    """Runs in the main process, which also hears of a worker that has crashed and of a file that does not import."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def pytest_runtest_logreport(self, report):
        if report.failed:
            (place := _place(self._folder, report.nodeid)).mkdir(parents=True, exist_ok=True)
            with (place / "report.txt").open("a", errors="replace") as file:
                print(report.longreprtext, *(f"---- {name}\n{text}" for name, text in report.sections), file=file)
            if not (line := place / "first-error.txt").exists():
                line.write_text(f"FAILED {report.nodeid}: {first_error(report.longreprtext)}\n", errors="replace")

    pytest_collectreport = pytest_runtest_logreport


def first_error(report: str) -> str:
    """Returns the first lines of the first exception in pytest's text, as one line."""
    found = re.search(r"(^E .*\n?){1,3}", report, re.M)
    return " ".join(re.sub(r"^E ", "", found[0] if found else report, flags=re.M).split())[:400]


def _place(folder: Path, test: str) -> Path:
    name = re.sub(r"\W+", "-", test.rpartition("::")[2])[:80]
    return folder / f"{name}-{zlib.crc32(test.encode()):08x}"


def _records_in(folder: Path) -> list[Path]:
    """`os.walk` passes over what vanishes meanwhile, or cannot be read."""
    files = (Path(top, name) for top, _, names in os.walk(folder) for name in names)
    records = (file for file in files if file.name == "events.jsonl" or file.suffix in (".log", ".out"))
    return sorted(file for file in records if os.path.isfile(file) and file.stat().st_size <= MOST_BYTES)[:MOST_FILES]


def _last_events(file: Path) -> str:
    lines = [line[:300] for line in file.read_text(errors="replace").splitlines() if '"event":"step"' not in line]
    return "\n".join(lines[-LAST_EVENTS:])

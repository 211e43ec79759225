"""Keeps the output and the time of each phase of `make test`, since they run side by side. It needs no library.

python -m tests.support.phases run NAME COMMAND...   # runs a phase, and then prints its output in one piece
python -m tests.support.phases summary               # prints what was left out, the times, and the failed tests
python -m tests.support.phases clear                 # forgets the phases so far
"""

import os
import re
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path

FOLDER = Path("build/phases")
FAILED = FOLDER / "failed"
_PYTESTS_ENDING = re.compile(r"^(=+ (left out on this machine|short test summary info) =+|\d+ passed.* in .*)$", re.M)


def run(name: str, command: list[str]) -> int:
    FOLDER.mkdir(parents=True, exist_ok=True)
    log, started = FOLDER / f"{name}.log", time.monotonic()
    print(f"Started {name}, which writes to {log}.", flush=True)
    with log.open("w") as output:
        environment = os.environ | {"MESHCUT_FAILED_TESTS": str(FAILED.absolute() / name)}  # For failures.py.
        code = subprocess.run(command, stdout=output, stderr=output, env=environment).returncode
    seconds, usage = time.monotonic() - started, resource.getrusage(resource.RUSAGE_CHILDREN)
    core_minutes = (usage.ru_utime + usage.ru_stime) / 60
    result = f"{name:<24} {'FAILED' if code else 'passed'} {seconds:5.0f} s {core_minutes:6.1f} core-minutes\n"
    log.with_suffix(".result").write_text(result)
    print(log.read_text(errors="replace") + result, end="")
    return code


def summary() -> None:
    results = sorted(FOLDER.glob("*.result"), key=lambda path: path.stat().st_mtime)
    for result in results:
        output = result.with_suffix(".log").read_text(errors="replace")
        if ending := _PYTESTS_ENDING.search(output):
            print(f"\n{result.stem}:\n{output[ending.start() :].rstrip()}")
    print("\nThe phases, in the order in which they ended. One whose installation failed has not run.")
    print("".join(result.read_text() for result in results), end="")
    if errors := sorted(FAILED.glob("*/*/first-error.txt")):
        print(f"\nThe failed tests, with their first errors. {FAILED} has their reports, events and logs.")
        print("".join(f"{error.parents[1].name}: {error.read_text()}" for error in errors), end="")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["run", name, *command]:
            sys.exit(run(name, command))
        case ["summary"]:
            summary()
        case ["clear"]:
            shutil.rmtree(FOLDER, ignore_errors=True)
        case _:
            sys.exit(__doc__)

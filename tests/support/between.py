"""Runs a cross-section of the tests on each release of JAX between the oldest and the newest.

`make test-between` runs this module in the newest release's environment. Each release is installed in a folder of its
own, with no dependencies, and shadows that environment's JAX through PYTHONPATH. Arguments choose other releases.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.support import machine

RELEASES = ("0.11.0", "0.11.1", "0.11.2", "0.12.0", "0.12.0.1", "0.12.1")
NEWEST_WITH_NNX = "0.12.1"
"""The last release on which the pinned Flax NNX can be imported. Its tests run there, and may not be skipped."""
NNX_TESTS = (
    "tests/api/test_jit_across_processes.py",
    "tests/examples/test_examples.py::test_an_nnx_model_matches_one_device",
)
ROOT = Path(__file__).parents[2]


def installed(release: str) -> Path:
    """Returns the folder that holds a release, which is installed first if need be."""
    folder = Path(sys.prefix) / "releases" / release
    if not (done := folder / ".installed").exists():
        pip = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "--upgrade", "--target", folder]
        subprocess.run([*pip, f"jax=={release}", f"jaxlib=={release}"], check=True)
        done.touch()
    return folder


def passes_on(release: str, jobs: int) -> bool:
    """Runs the tests on one release, and prints their output in one piece."""
    tests = [line for line in (ROOT / "tests" / "between.txt").read_text().splitlines() if not line.startswith("#")]
    tests = [*NNX_TESTS, *tests] if release == NEWEST_WITH_NNX else tests
    environment = os.environ | {"PYTHONPATH": str(installed(release)), "MESHCUT_TESTED_JAX": release}
    with tempfile.TemporaryDirectory() as scratch:  # Runs of pytest that share a folder delete each other's files.
        pytest = [sys.executable, "-m", "pytest", "-q", "-n", str(jobs), "--basetemp", scratch]
        done = subprocess.run([*pytest, *tests], cwd=ROOT, env=environment, capture_output=True, text=True)
    print(f"JAX {release}\n{done.stdout}{done.stderr}", flush=True)
    return done.returncode == 0


def main(releases: list[str]) -> int:
    jobs, *_ = machine.jobs(*machine.usable_cores_and_memory())
    at_once = min(jobs, len(releases))
    with ThreadPoolExecutor(at_once) as pool:
        passed = list(pool.map(passes_on, releases, [jobs // at_once] * len(releases)))
    if failed := [release for release, has_passed in zip(releases, passed, strict=True) if not has_passed]:
        print(f"Tests failed on JAX {', '.join(failed)}.", file=sys.stderr)
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:] or list(RELEASES)))

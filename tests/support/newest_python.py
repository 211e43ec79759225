"""Finds a Python that the newest JAX runs on, and prints its path. `make test` runs this module."""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.support.machine import is_ci

VERSIONS = ((3, 12), (3, 13), (3, 14))
"""The newest JAX needs at least the first. The build needs the oldest jaxlib, which has no wheel after the last."""
_PROBE = "import ensurepip, sys, sysconfig, os; assert os.path.exists(sysconfig.get_path('include') + '/Python.h')"


def candidates() -> Iterator[Path]:
    """Yields the interpreters on PATH, and then those that pyenv has installed."""
    for folder in os.get_exec_path():
        yield from sorted(path for path in Path(folder).glob("python3*") if re.fullmatch(r"python3(\.\d+)?", path.name))
    pyenv = Path(os.environ.get("PYENV_ROOT", Path.home() / ".pyenv"))
    yield from sorted(pyenv.glob("versions/*/bin/python3"), reverse=True)


def is_usable(python: Path) -> bool:
    """Tells whether it runs, which a pyenv shim may not, and can make an environment and build an extension module."""
    code = f"{_PROBE}; assert sys.version_info[:2] in {VERSIONS}"
    try:
        return subprocess.run([python, "-c", code], capture_output=True).returncode == 0
    except OSError:
        return False


def main() -> int:
    if python := next(filter(is_usable, candidates()), None):
        print(python)
        return 0
    first, last = (".".join(map(str, version)) for version in (VERSIONS[0], VERSIONS[-1]))
    print(
        f"Left out: the tests on every release of JAX but the oldest. They need Python {first} to {last} with "
        "its headers and venv, and there is none on PATH or in pyenv. Install one, and run `make test` again.",
        file=sys.stderr,
    )
    return int(is_ci())


if __name__ == "__main__":
    sys.exit(main())

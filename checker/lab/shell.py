"""Running the system's tools."""

import subprocess
from pathlib import Path


def run(*argv: str | Path, stdin: str | None = None) -> None:
    done = subprocess.run(argv, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, argv))} failed: {done.stderr.strip()}")

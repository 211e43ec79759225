"""Carries files of the compiler's cache from the trial of `meshcut submit` to the commands that it starts.

Those may have another cache, and would plan and compile again while all the machines wait. They still trace the job,
since the files that it reads may have changed since. A carried file, like any other, serves only its own key.
"""

import contextlib
from pathlib import Path

MOST_BYTES = 32 << 20

used: dict[str, Path] = {}
"""The files worth carrying that this process has read or written, by name."""
given: dict[str, bytes] = {}
"""The contents of the files that were carried to this process, by name."""


def pack() -> dict[str, bytes]:
    """Returns the contents of the `used` files, or none if they are large or gone."""
    with contextlib.suppress(OSError):
        if sum(path.stat().st_size for path in used.values()) <= MOST_BYTES:
            return {name: path.read_bytes() for name, path in used.items()}
    return {}

"""Carries files from the trial of `meshcut submit` to the commands that it starts.

The files that flags name, such as that of --plan, are carried because the user may have overwritten them by then.

Those of the compiler's cache spare a command with another cache from planning and compiling while all the machines
wait. It still traces the job, since the files that it reads may have changed. A carried file, like any other, serves
only its own key.
"""

import contextlib
from pathlib import Path

from meshcut.storage.permissions import refuse_if_planted

MOST_BYTES = 32 << 20

used: dict[str, Path] = {}
"""The files worth carrying that this process has read or written, by name."""
given: dict[str, bytes] = {}
"""The contents of the files that were carried to this process, by name."""
named: dict[Path, bytes] = {}
"""The files that flags have named, as this process has read them."""
submitted: dict[Path, bytes] = {}
"""The same, as the trial read them. They take the place of the disk's."""


def read_named(path: Path) -> bytes:
    """Returns the contents of a file that a flag names. It may raise OSError."""
    if path in submitted:
        return submitted[path]
    refuse_if_planted(path)
    named[path] = path.read_bytes()
    return named[path]


def pack() -> dict[str, bytes]:
    """Returns the contents of the `used` files, or none if they are large or gone."""
    with contextlib.suppress(OSError):
        if sum(path.stat().st_size for path in used.values()) <= MOST_BYTES:
            return {name: path.read_bytes() for name, path in used.items()}
    return {}

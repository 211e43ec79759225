"""Gives a command the text that the job's files had when the run was submitted.

A submitted run's coordinator starts again after each lost connection or pod. By then the user may have edited the
files, and the running coordinator would refuse one that read them from the disk.
"""

import functools
import os
from pathlib import Path

import msgspec

SOURCES_VARIABLE = "MESHCUT_SUBMITTED_SOURCES"


def offer(texts: dict[str, bytes]) -> dict[str, str]:
    """Returns the variables under which this process's children read these texts in place of the files'."""
    with open(file := os.memfd_create("sources"), "wb", closefd=False) as stream:
        stream.write(msgspec.msgpack.encode({os.path.realpath(path): text for path, text in texts.items()}))
    return {SOURCES_VARIABLE: f"/proc/{os.readlink('/proc/self')}/fd/{file}"}


def read_source(path: str | Path) -> bytes:
    """Returns the submitted text of a file, or else the one on the disk."""
    text = _offered().get(os.path.realpath(path))
    return Path(path).read_bytes() if text is None else text


@functools.cache
def _offered() -> dict[str, bytes]:
    place = os.environ.get(SOURCES_VARIABLE)
    return msgspec.msgpack.decode(Path(place).read_bytes(), type=dict[str, bytes]) if place else {}

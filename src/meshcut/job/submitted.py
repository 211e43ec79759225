"""Gives a command the text that the job's files had when the run was submitted.

A submitted run's coordinator starts again after each lost connection, pod or allocation. By then the user may have
edited the files. So it reads the texts that `meshcut submit` has planned. Any other file of the job's must be as it was
when that command began.
"""

import functools
import hashlib
import os
import time
from pathlib import Path

import msgspec

from meshcut.errors import BadInput
from meshcut.system.descriptors import memory_file

SOURCES_VARIABLE = "MESHCUT_SUBMITTED_SOURCES"


class SubmittedCode(msgspec.Struct, frozen=True):
    """The job's Python files, as they were submitted."""

    texts: dict[str, bytes] = {}
    """The job's file, and then those of the user's modules that it imports, by path."""
    time: float | None = None
    """The Unix time at which `meshcut submit` began."""
    folders: tuple[str, ...] = ()
    """Where the user's own code is. Elsewhere, a library may write the modules that it then imports."""
    digests: dict[str, str] = {}
    """A hash of each planned module, by name, and of the job's file under "". They hold wherever a machine finds it."""
    checksums: dict[str, int] = {}
    """Those of the Python files beside the job's, as in `JobCode`."""

    def offer(self) -> dict[str, str]:
        """Returns the variables under which this process's children read these texts in place of the files'."""
        with open(file := memory_file("sources"), "wb", closefd=False) as stream:
            texts = {os.path.realpath(path): text for path, text in self.texts.items()}
            folders = tuple(map(os.path.realpath, self.folders))
            stream.write(msgspec.msgpack.encode(SubmittedCode(texts, self.time, folders, self.digests, self.checksums)))
        return {SOURCES_VARIABLE: f"/proc/{os.readlink('/proc/self')}/fd/{file}"}

    def module(self, name: str) -> tuple[str, bytes] | None:
        """Returns the path and the text of the module that was planned under a name."""
        tails = (f"/{name.replace('.', '/')}.py", f"/{name.replace('.', '/')}/__init__.py")
        named = (item for item in self.texts.items() if name in self.digests and item[0].endswith(tails))
        return next((item for item in named if digest_of(item[1]) == self.digests[name]), None)

    def refuse_if_edited(self, path: str | Path) -> None:
        """Raises BadInput if this is one of the user's files, and has been written since the submission began."""
        file = Path(os.path.realpath(path))
        if self.time and _is_in(self.folders, file) and self.time < file.stat().st_mtime <= time.time():
            raise BadInput(
                f"{path} has been edited since `meshcut submit` began, and its earlier text is not known. "
                "Submit the run again."
            )


def digest_of(text: bytes) -> str:
    """Returns the hash that `digests` has for a text."""
    return hashlib.sha256(text).hexdigest()[:16]


def read_source(path: str | Path) -> bytes:
    """Returns the submitted text of a file, or else the one on the disk, unless that has been edited since."""
    code, file = submitted_code(), os.path.realpath(path)
    if file in code.texts:
        return code.texts[file]
    text = Path(path).read_bytes()
    code.refuse_if_edited(path)
    return text


def _is_in(folders: tuple[str, ...], file: Path) -> bool:
    """Hidden folders do not count, because a job in the home directory has the libraries' caches beside it."""
    inner = (file.relative_to(folder) for folder in folders if file.is_relative_to(folder))
    return any(not any(part.startswith(".") for part in each.parts) for each in inner)


@functools.cache
def submitted_code() -> SubmittedCode:
    """Returns what was offered to this process, which is nothing unless its run was submitted."""
    place = os.environ.get(SOURCES_VARIABLE)
    return msgspec.msgpack.decode(Path(place).read_bytes(), type=SubmittedCode) if place else SubmittedCode()

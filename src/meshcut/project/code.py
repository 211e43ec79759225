"""The archive of a job's project, which travels to every machine with the program."""

import enum
import hashlib
import os
from collections.abc import Iterable

import msgspec


class Kind(enum.IntEnum):
    """What stands at a path of the copy."""

    FOLDER = 0
    FILE = 1
    DATA = 2
    """A link to the original."""
    LINK = 3
    """The project's own symbolic link. It leads to the same place within the copy."""
    LEFT_OUT = 4
    """A file for which the archive had no room. A machine copies its own original, if that has the same digest."""


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One name in the project."""

    name: bytes
    """The absolute path of the original, which need not be UTF-8."""
    kind: Kind
    content: bytes = b""
    """A file's text, a folder's names in their order, a link's absolute target, or a left-out file's digest."""
    mode: int = 0
    modified_ns: int = 0

    @property
    def path(self) -> str:
        """The name as Python spells it."""
        return os.fsdecode(self.name)


class JobCode(msgspec.Struct, frozen=True):
    """A copy of a job's project. All paths are those of the originals on the machine that made it."""

    job_file: str
    directory: str
    """The command's working directory."""
    frozen_at: float
    """The Unix time at which the copy was made."""
    archive: memoryview
    """The encoded entries. Decoding does not copy this, so it takes no memory in a worker, which never reads it."""
    copy_hash: str
    """A hash of the archive's names and texts."""
    search_path: tuple[str, ...] = ()
    """The user's own folders on the command's `sys.path`, which another machine's may lack."""
    cut: tuple[str, ...] = ()
    """The folders that are links only because the copy was full."""
    modules: dict[str, str] = {}
    """The file of each of the job's own modules, by name."""
    hash: str = ""
    """A hash of the job's file and those modules. Unlike `copy_hash`, no log or other job in the folder changes it."""
    read_hash: str = ""
    """A hash of the other copied files that the command's job has read."""
    written: tuple[str, ...] = ()
    """The files that the command's job has written. They are links from then on."""
    outside: dict[str, str] = {}
    """The digest of each file that it has read past the copy (see outside.py)."""

    @property
    def entries(self) -> list[Entry]:
        """The archive's contents."""
        return msgspec.msgpack.decode(self.archive, type=list[Entry])

    @property
    def identity(self) -> str:
        """What tells this copy from that of any other command."""
        return f"{self.copy_hash}-{self.frozen_at}"

    def with_entries(self, entries: Iterable[Entry]) -> "JobCode":
        """Returns the code with these as its archive."""
        ordered = sorted(entries, key=lambda entry: entry.name)
        texts = msgspec.msgpack.encode([(entry.name, entry.kind, entry.content) for entry in ordered])
        archive = memoryview(msgspec.msgpack.encode(ordered))
        return msgspec.structs.replace(self, archive=archive, copy_hash=digest_of(texts))


def digest_of(text: bytes) -> str:
    """Returns a short hash of a text."""
    return hashlib.sha256(text).hexdigest()[:16]

"""The archive of a job's project, which travels to every machine with the program."""

import enum
import hashlib
import os
from collections.abc import Iterable
from os import stat  # This stays Python's own when opening.py replaces it.

import msgspec

MOST_FILE_BYTES = 1_000_000
"""A larger file is data, unless it is Python."""

Stamp = tuple[int, ...]
"""A file's size and times, which any write changes. A missing file's stamp is empty."""


class Kind(enum.IntEnum):
    """What the archive has of a name."""

    FOLDER = 0
    TEXT = 1
    DIGEST = 2
    """A file whose text is not in the archive. The job may read the disk's, if that has the same digest."""
    LINK = 3


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One name in the project."""

    name: bytes
    """The absolute path, which need not be UTF-8."""
    kind: Kind
    content: bytes = b""
    """A file's text, or a link's absolute target."""
    digest: str = ""
    stamp: Stamp = ()

    @property
    def path(self) -> str:
        """The name as Python spells it."""
        return os.fsdecode(self.name)

    def without_text(self) -> "Entry":
        """Returns a file's entry with only its digest."""
        return msgspec.structs.replace(self, kind=Kind.DIGEST, content=b"")


class JobCode(msgspec.Struct, frozen=True):
    """A copy of a job's project. All paths are those of the machine that made it."""

    job_file: str
    directory: str
    """The command's working directory."""
    frozen_at: float
    """The Unix time at which the copy was made."""
    archive: memoryview
    """The encoded entries. Decoding does not copy this, so it takes no memory in a worker, which never reads it."""
    copy_hash: str
    """A hash of the archive's names and digests."""
    search_path: tuple[str, ...] = ()
    """The user's own folders on the command's `sys.path`, which another machine's may lack."""
    cut: tuple[str, ...] = ()
    """The folders that are left out only because the copy was full."""
    modules: dict[str, str] = {}
    """The file of each of the job's own modules, by name."""
    hash: str = ""
    """A hash of the job's file and those modules. Unlike `copy_hash`, no log or other job in the folder changes it."""
    read_hash: str = ""
    """A hash of the other copied files that the command's job has read."""
    written: tuple[str, ...] = ()
    """The copied files that the command's job has written. They are the job's own from then on."""
    outside: dict[str, str] = {}
    """The digest of each file that the command's job has read from outside the copy (see reads.py)."""
    program_hashes: dict[str, str] = {}
    """The program that the copy has given, by a description of the hardware for which that holds."""

    @property
    def entries(self) -> list[Entry]:
        """The archive's contents."""
        return msgspec.msgpack.decode(self.archive, type=list[Entry])

    @property
    def identity(self) -> str:
        """What tells this copy from that of any other command."""
        return f"{self.copy_hash}-{self.frozen_at}"

    @property
    def is_complete(self) -> bool:
        """Whether a command has built the job from this copy, and has added what it learnt."""
        return bool(self.hash)

    def with_entries(self, entries: Iterable[Entry]) -> "JobCode":
        """Returns the code with these as its archive."""
        ordered = sorted(entries, key=lambda entry: entry.name)
        digests = msgspec.msgpack.encode([(entry.name, entry.digest or entry.content) for entry in ordered])
        archive = memoryview(msgspec.msgpack.encode(ordered))
        return msgspec.structs.replace(self, archive=archive, copy_hash=digest_of(digests))


def digest_of(text: bytes) -> str:
    """Returns a short hash of a text."""
    return hashlib.sha256(text).hexdigest()[:16]


def entry_of_file(path: str) -> Entry:
    """Reads a file from the disk, or only the start of a large one that is not Python. It may raise OSError."""
    # O_NONBLOCK keeps a pipe from blocking, and tells opening.py that the reader is not the job.
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        stamp = stamp_of(file.fileno())
        text = file.read(-1 if path.endswith(".py") else MOST_FILE_BYTES) or b""
    return Entry(os.fsencode(path), Kind.TEXT, text, digest_of(b"%d %b" % (stamp[0], text)), stamp)


def digest_of_file(path: str) -> str:
    """Returns the digest of what is on the disk, or "" if that cannot be read."""
    try:
        return entry_of_file(path).digest
    except OSError:
        return ""


def stamp_of(file: str | int) -> Stamp:
    """Returns the stamp of a path or a descriptor."""
    try:
        found = stat(file)
    except OSError:
        return ()
    return found.st_size, found.st_mtime_ns, found.st_ctime_ns


def is_within(path: str, folder: str) -> bool:
    """Tells whether a path is a folder or lies below it. Both are absolute."""
    return f"{path}/".startswith(f"{folder.rstrip('/')}/")

"""A project's copy in one process, which says for each file whether the job gets the disk's text, the copy's, or none.

A file's stamp shows that it has changed, but not who has changed it. Python announces the job's own writes, and
compiled code and other programs announce none. So the copy's text is given only for a change that this process cannot
have made: one from before its start, or to Python source while it runs no other program.
"""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path
from typing import NoReturn

from meshcut.errors import BadInput
from meshcut.project.code import JobCode, Kind, Stamp, digest_of, digest_of_file, is_within, stamp_of
from meshcut.storage.permissions import exposure
from meshcut.storage.user_cache import cache_folder
from meshcut.system.descriptors import memory_file, path_of

IGNORE_FILE = ".meshcutignore"
IF_IT_IS_DATA = f"If it is data that may change, list it in {IGNORE_FILE}."


class ChangedMeanwhile(BadInput):
    """A file has changed while this process ran. A new process would get the copy's text, if the change is an edit."""


class Copy:
    """The archive, by this machine's paths, and what the job has done to its files."""

    def __init__(self, code: JobCode, at_start: dict[bytes, Stamp] | None = None) -> None:
        """`at_start` comes from the process that has started this one, whose writes count as this one's."""
        is_there = os.path.isdir(code.directory) and not exposure(code.directory)
        self.home = code.directory if is_there else os.getcwd()
        """Where this machine has the command's directory. An image has the same files under a directory of its own."""
        self.declared_data: set[str] = set()
        """The folders and files that the job has named as tokens or weights."""
        self.refusal: BadInput | None = None
        """A refusal stands for good, since the job may have caught it, or have kept what it read."""
        self._refusals = memory_file("refusals")
        self.refusals_file = path_of(self._refusals)
        """Where refusals are noted. A Python that the job has started uses the job's, which may ignore its failure."""
        self.before_programs: dict[str, Stamp] = {}
        """Each file's stamp before the programs that the job is running."""
        self.read_unchanged: set[str] = set()
        """The files that Python has opened on the disk during this call of the job's, while they were as copied."""
        self._written: set[str] = set()
        self._served: set[str] = set()
        self._unchanged: dict[str, Stamp] = {}
        self._ledger = _ledger_of(code)
        self.update(code)
        others = (path for path, entry in self.files.items() if entry.kind is Kind.TEXT and not path.endswith(".py"))
        self.at_start = {os.fsencode(path): stamp_of(path) for path in others} if at_start is None else at_start

    def update(self, code: JobCode) -> None:
        """Goes on with a later form of the same copy."""
        self.code, entries = code, code.entries
        self.files = {self.here(each.path): each for each in entries if each.digest}
        self.folders = {self.here(each.path) for each in entries if each.kind is Kind.FOLDER}
        self._links = {self.here(x.path): self.here(os.fsdecode(x.content)) for x in entries if x.kind is Kind.LINK}
        self.names = set(map(os.path.basename, [*self.files, *self._links]))
        self._outside = set(map(self.here, code.outside))
        self._written.update(map(self.here, code.written))

    def here(self, path: str) -> str:
        """Returns where this machine has a path of the command's machine."""
        if self.home == self.code.directory or not is_within(path, self.code.directory):
            return path
        return os.path.normpath(os.path.join(self.home, os.path.relpath(path, self.code.directory)))

    def resolved(self, path: str) -> str:
        """Returns the real path of a file. The project's links lead where they led when the copy was made."""
        if ".." not in path.split("/"):
            whole = os.path.abspath(path)
            for link in (str(each) for each in (whole, *Path(whole).parents) if str(each) in self._links):
                whole = self._links[link] + whole[len(link) :]
                break
            if whole in self.files:
                return whole
        return os.path.realpath(path)

    def holds(self, path: str) -> bool:
        """Tells whether a real path is a file that must be as it was copied."""
        return path in self.files and not self.is_data(path) and not self.is_written(path)

    def is_data(self, path: str) -> bool:
        """Tells whether the job has named a file as tokens or weights."""
        if path.endswith(".py") or not self.declared_data:
            return False
        return not self.declared_data.isdisjoint([path, *map(str, Path(path).parents)])

    def may_differ(self, path: str) -> bool:
        """Tells whether a copied file's stamp is one with which its text has not been compared."""
        return stamp_of(path) not in (self.files[path].stamp, self._unchanged.get(path))

    def differs(self, path: str) -> bool:
        """Tells whether the disk has another text for a copied file."""
        if not self.may_differ(path):
            return False
        stamp = stamp_of(path)
        if digest_of_file(path) != self.files[path].digest:
            return True
        self._unchanged[path] = stamp
        return False

    def text_for(self, path: str) -> bytes | None:
        """Returns the text that a reader of a real path must be given, or None if the disk's will do."""
        if not self._has_text(path):
            return None
        if self._may_be_the_jobs_change(path) and self.differs(path):
            self.refuse(
                f"{path} has changed while the job was running, and the job now reads it. That may be an edit, or the "
                "work of a program of the job's.\nRun the command again. If the job has the file written, list it in "
                f"{IGNORE_FILE}.",
                ChangedMeanwhile,
            )
        # Another run on this machine would take a read of the disk for one by its own compiled code (see watch.py).
        if not self.code.is_complete and not self.may_differ(path):
            return None
        self._served.add(path)
        return self.files[path].content

    def stamp_for(self, path: str) -> Stamp | None:
        """Returns the stamp that goes with the text which a reader would be given, or None if the disk's will do."""
        is_edited = path in self.files and self.may_differ(path) and not self._may_be_the_jobs_change(path)
        return self.files[path].stamp if is_edited and self._has_text(path) else None

    def _has_text(self, path: str) -> bool:
        return self.holds(path) and self.files[path].kind is Kind.TEXT

    def _may_be_the_jobs_change(self, path: str) -> bool:
        known = self.before_programs.get(path) if path.endswith(".py") else self.at_start.get(os.fsencode(path))
        return known is not None and known != stamp_of(path)

    def refuse_if_changed(self, path: str, reader: str = "The job reads it from the disk") -> None:
        """Raises BadInput if a real path is a copied file, and the disk has another text."""
        if path in self.files and self.may_differ(path) and self.holds(path) and self.differs(path):
            self.refuse(
                f"{path} has changed since the run's project was copied, or differs on this machine. {reader}.\n"
                f"Put the earlier text back, or start the run again. {IF_IT_IS_DATA}"
            )

    def note_read(self, path: str) -> None:
        """Takes a real path that Python is about to read from the disk. It raises BadInput if that has changed."""
        self.refuse_if_changed(path)
        self.read_unchanged.add(path)

    def refuse_if_relinked(self, read: Collection[str]) -> None:
        """Raises BadInput if a real path that was read is what a link now leads to, in place of a copied file."""
        for link, target in self._links.items() if read else ():
            now = os.path.realpath(link)
            replaced = (target + path[len(now) :] for path in read if now != target and is_within(path, now))
            if any(map(self.holds, replaced)):
                self.refuse(
                    f"{link} led to {target} when the run's project was copied, and the job now reads {now}.\n"
                    f"Put the link back, or start the run again. {IF_IT_IS_DATA}"
                )

    def refuse(self, message: str, kind: type[BadInput] = BadInput) -> NoReturn:
        """Raises a refusal, and keeps it."""
        self.refusal = kind(message)
        with contextlib.suppress(OSError), open(self.refusals_file, "ab") as file:
            file.write(os.fsencode(message) + b"\0")
        raise self.refusal

    def raise_refusal(self) -> None:
        """Raises the refusal that this process has had, or a Python that it has started, if there is one."""
        if not self.refusal and os.fstat(self._refusals).st_size:
            self.refusal = BadInput(os.fsdecode(os.pread(self._refusals, 1 << 16, 0).partition(b"\0")[0]))
        if self.refusal:
            raise self.refusal

    def note_write(self, path: str, is_moved: bool) -> None:
        """Takes a real path that the job is about to change. The job's later starts learn of that from the ledger."""
        is_known = path in self.files or path in self._outside or path.endswith(".py")
        if not (is_known or (is_moved and path in self.folders)) or self.is_written(path):
            return
        if path in self._served:
            self.refuse_if_changed(path, "The job has read the earlier text, and would now write over the later one")
        self._written.add(path)
        # After a failure, a later start takes the write for an edit.
        with contextlib.suppress(OSError), open(self._ledger, "ab") as file:
            file.write(os.fsencode(path) + b"\0")

    def all_written(self) -> set[str]:
        """Returns the files and folders that any process of this copy's job has changed."""
        with contextlib.suppress(OSError), open(os.open(self._ledger, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            self._written.update(map(os.fsdecode, file.read().split(b"\0")[:-1]))
        return set(self._written)

    def is_written(self, path: str) -> bool:
        """Tells whether any process of this copy's job has changed a file, or has moved a folder above it."""
        return path in self._written or any(is_within(path, each) for each in self.all_written())


def _ledger_of(code: JobCode) -> str:
    with contextlib.suppress(OSError):
        return str(cache_folder("written").absolute() / digest_of(os.fsencode(f"{code.job_file} {code.frozen_at}")))
    return os.devnull

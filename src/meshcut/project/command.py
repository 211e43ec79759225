"""Takes a command's copy of its job's project, completes it once the job is built, and gives it to other processes."""

import contextlib
import hashlib
import os
import sys
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from meshcut.errors import BadInput
from meshcut.project import entering, packing
from meshcut.project.code import Entry, JobCode, Kind, digest_of, digest_of_file
from meshcut.project.copy import ChangedMeanwhile, Copy
from meshcut.project.missing import missing_settings
from meshcut.project.modules import own_modules
from meshcut.project.reads import Reads, refuse_changes

_commands: list["CommandsCopy"] = []


class CommandsCopy:
    """The copy with which a command builds its job."""

    def __init__(self, presence: entering.Presence) -> None:
        self._presence, self._copy, self._reads = presence, presence.copy, Reads(presence.copy)
        if not self._copy.code.is_complete:
            presence.opening.listeners.append(self._reads.on_event)

    def refuse_changes(self) -> None:
        """Raises BadInput if a file that a submitted job has read from outside its copy is not as it was."""
        refuse_changes(self._copy, self._copy.code.outside)

    def complete(self) -> JobCode:
        """Returns the copy with all that this process has learnt from building the job.

        The job may have led Python to modules outside the project, whose folders are copied now. A copy that was
        submitted is complete, and stays as it is.
        """
        copy = self._copy
        if copy.code.is_complete:
            return replace(copy.code, written=_printable(copy.all_written()))
        with entering.inside():
            found = {name: copy.resolved(file) for name, file in own_modules(copy.code.job_file).items()}
        modules = {name: file for name, file in found.items() if file not in self._reads.written and file.isprintable()}
        self._add_folders_of(set(modules.values()))
        code, files, written = copy.code, copy.files, copy.all_written()
        sources = [code.job_file, *(file for _, file in sorted(modules.items()))]
        digests = [files[file].digest if file in files else digest_of_file(file) for file in sources]
        read = sorted(files[path].digest for path in self._reads.copied - written if not path.endswith(".py"))
        return replace(
            code.with_entries(map(self._as_kept, code.entries)),
            modules={name: file for name, file in modules.items() if file in files},
            hash=hashlib.blake2b(msgspec.msgpack.encode(digests), digest_size=8).hexdigest(),
            read_hash=digest_of(msgspec.msgpack.encode(read)),
            written=_printable(written),
            outside=self._reads.outside(),
        )

    def with_program(self, hardware: str, program_hash: str) -> JobCode:
        """Returns the complete copy. It raises BadInput if that was submitted, and has given another program then.

        The job sees the disk's names, and its data, so either may have changed the program. NumPy rounds constants by
        the processor, so programs are compared only for the same `hardware`.
        """
        code = self.complete()
        entering.building.clear()
        if code.program_hashes.get(hardware, program_hash) != program_hash:
            raise BadInput(
                "The job builds another program than when it was submitted. It may look for a file that has come or "
                "gone since, take a size from data that has changed, or draw a constant with no seed.\nSubmit it again."
            )
        return replace(code, program_hashes={hardware: program_hash})

    def _as_kept(self, entry: Entry) -> Entry:
        """The archive keeps the texts of Python and of what the job has read.

        A folder that the job lists may gain files that belong with newer texts, so its files must stay as they are.
        """
        folder = os.path.dirname(entry.path)
        is_listed = folder in self._reads.listed and folder not in map(os.path.realpath, sys.path)
        is_kept = entry.path.endswith(".py") or (entry.path in self._reads.copied and not is_listed)
        return entry.without_text() if entry.kind is Kind.TEXT and not is_kept else entry

    def _add_folders_of(self, modules: set[str]) -> None:
        copy, ignored = self._copy, packing.Ignored()
        if missing := sorted(file for file in modules - copy.files.keys() if file not in ignored):
            copy.update(packing.extend(copy.code, missing))
            self._presence.share()
        for path, digest in self._reads.digests.items():
            file = copy.resolved(path)
            if file in modules and copy.holds(file) and copy.files[file].digest != digest:
                raise BadInput(f"{file} was edited while the job was being built. Run the command again.")


@contextlib.contextmanager
def copied(job_file: str, submitted: JobCode | None = None) -> Iterator[CommandsCopy]:
    """Runs a block in which the job's code runs with a copy: the one that this command has, or else a new one."""
    if _commands:
        yield _commands[-1]
        return
    with entering.using(Copy(submitted or packing.pack(job_file))) as presence:
        _refuse_own_changes(presence.copy)
        presence.share()
        entering.building.set()
        _commands.append(copy := CommandsCopy(presence))
        try:
            yield copy
        finally:
            _commands.pop()
            entering.building.clear()


def copy_for_good(job_file: str, submitted: JobCode | None = None) -> CommandsCopy:
    """Gives a process that is there for one job its copy."""
    return entering.for_good(copied(job_file, submitted))


def move_in(code: JobCode) -> None:
    """Has this process, which only builds the job and makes its batches, use a copy from now on."""
    if _commands:
        return
    presence = entering.current()
    if presence and presence.copy.code.identity == code.identity:
        presence.copy.update(code)
    else:
        presence = _stay_inside(Copy(code))
    presence.share()
    _refuse_own_changes(presence.copy)


def move_in_early() -> str | None:
    """Does the same with the copy of the command that has started this process, and returns its identity."""
    copy = entering.shared_copy(shares_refusals=False)
    return _stay_inside(copy).copy.code.identity if copy else None


def needs_a_new_process() -> bool:
    """Tells whether this process has been refused a file whose text a new one would be given."""
    presence = entering.current()
    return presence is not None and isinstance(presence.copy.refusal, ChangedMeanwhile)


def _stay_inside(copy: Copy) -> entering.Presence:
    presence = entering.for_good(entering.using(copy))
    presence.go_in()
    return presence


def _refuse_own_changes(copy: Copy) -> None:
    """Data may change while a job runs, since its batches are compared. Its code may not, and no folder may go."""
    refuse_changes(copy, {path: digest for path, digest in copy.code.outside.items() if path.endswith(".py")})
    for path in missing_settings(copy):
        if not os.path.isdir(os.path.dirname(path)):
            copy.refuse_if_changed(path, "Its folder is missing, and the job may look for that before reading it")


def _printable(paths: set[str]) -> tuple[str, ...]:
    return tuple(sorted(filter(str.isprintable, paths)))

"""Hands the copy that `meshcut submit` has planned to each command that it starts, however much later that is."""

import functools
import os
import zlib
from pathlib import Path

import msgspec

from meshcut.errors import BadInput
from meshcut.project.code import Entry, JobCode, Kind
from meshcut.storage import carried
from meshcut.system.descriptors import memory_file, path_of

SOURCES_VARIABLE = "MESHCUT_SUBMITTED_SOURCES"


class SubmittedCode(msgspec.Struct, frozen=True):
    """A job's project, as it was submitted. With the defaults, nothing was."""

    packed: bytes = b""
    """The compressed `JobCode`."""
    time: float | None = None
    """The Unix time at which the copy was made."""
    job_file: str = ""
    parent: str = ""
    """The name of the commit at which a fork is to begin."""
    compiled: dict[str, bytes] = {}
    """The trial's files of the compiler's cache. A command that traces the same program need not plan it again."""
    named: dict[bytes, bytes] = {}
    """The compressed contents of the files that flags name, by their paths as given."""

    @staticmethod
    def of(code: JobCode, parent: str = "") -> "SubmittedCode":
        """Packs a copy."""
        return SubmittedCode(zlib.compress(msgspec.msgpack.encode(code)), code.frozen_at, code.job_file, parent)

    def with_carried(self) -> "SubmittedCode":
        """Returns it with the files that this trial has used."""
        named = {os.fsencode(path): zlib.compress(text) for path, text in carried.named.items()}
        return msgspec.structs.replace(self, compiled=carried.pack(), named=named)

    def unpacked(self) -> JobCode | None:
        """Returns the copy, if one was submitted."""
        if self.time and not self.packed:
            raise BadInput("An earlier release of Meshcut has submitted this job. Submit it again.")
        return msgspec.msgpack.decode(zlib.decompress(self.packed), type=JobCode) if self.packed else None

    def within(self, most_bytes: int) -> "SubmittedCode":
        """Returns it with as many texts as fit. The job's own modules come first, and then the smallest files."""
        if (named_bytes := sum(map(len, self.named.values()))) > most_bytes // 2:  # The machines must have them then.
            return msgspec.structs.replace(self, named={}).within(most_bytes)
        most_bytes -= named_bytes
        if len(self.packed) + sum(map(len, self.compiled.values())) <= most_bytes:
            return self
        if len(self.packed) <= most_bytes or not (code := self.unpacked()):
            return msgspec.structs.replace(self, compiled={})
        entries, own = code.entries, {code.job_file, *code.modules.values()}
        files = sorted((x for x in entries if x.kind is Kind.TEXT), key=lambda x: (x.path not in own, len(x.content)))
        room = 4 * most_bytes
        while room:
            thinner = SubmittedCode.of(code.with_entries(_thinned(entries, files, room)), self.parent)
            if len(thinner.packed) <= most_bytes:
                return msgspec.structs.replace(thinner, named=self.named)
            room = room * 2 // 3 if room > 1000 else 0
        raise BadInput(
            f"The project has {len(entries):,} names, which take over {most_bytes:,} bytes. "
            "List the folders that the job does not need in .meshcutignore."
        )

    def offer(self) -> dict[str, str]:
        """Returns the variable under which a command that this process starts runs this copy."""
        with open(file := memory_file("sources"), "wb", closefd=False) as stream:
            stream.write(msgspec.msgpack.encode(self))
        return {SOURCES_VARIABLE: path_of(file)}


def _thinned(entries: list[Entry], files: list[Entry], room: int) -> list[Entry]:
    """Leaves out the files after the first ones that take so many bytes."""
    left_out: dict[bytes, Entry] = {}
    for file in files:
        room -= len(file.content)
        if room < 0:
            left_out[file.name] = file.without_text()
    return [left_out.get(entry.name, entry) for entry in entries]


@functools.cache
def submitted_code() -> SubmittedCode:
    """Takes what was offered to this command, and returns it. The commands that its job may start do not get it."""
    place = os.environ.pop(SOURCES_VARIABLE, None)
    code = msgspec.msgpack.decode(Path(place).read_bytes(), type=SubmittedCode) if place else SubmittedCode()
    carried.submitted.update({Path(os.fsdecode(path)): zlib.decompress(text) for path, text in code.named.items()})
    return code

"""Takes a command's copy of its job's project, completes it once the job is built, and gives it to other processes."""

import atexit
import contextlib
import hashlib
import logging
import os
import sys
import time
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut.errors import BadInput
from meshcut.project import entering, packing, unpacking
from meshcut.project.code import JobCode, Kind, digest_of
from meshcut.project.mirror import Mirror, as_shown
from meshcut.project.modules import own_modules
from meshcut.project.outside import Reads, refuse_changes
from meshcut.system.threads import start_helper

logger = logging.getLogger(__name__)

COPY_VARIABLE = "MESHCUT_COPY"
"""The folder of the command's copy, for a batch loader that starts before there is a program."""
GIVE_BACK_EVERY_S = 20.0

_commands: list["CommandsCopy"] = []
_for_good = contextlib.ExitStack()


class CommandsCopy:
    """The copy in which a command builds its job."""

    def __init__(self, code: JobCode, presence: entering.Presence, reads: Reads) -> None:
        self._code, self._presence, self._reads = code, presence, reads
        self._is_complete = bool(code.hash)

    def refuse_changes(self) -> None:
        """Raises BadInput if a file that a submitted job has read past its copy is not as it was."""
        refuse_changes(self._presence.mirror, self._code.outside)

    def complete(self) -> JobCode:
        """Returns the copy with all that this process has learnt from building the job.

        The job may have led Python to modules outside the project, whose folders are copied now. A copy that was
        submitted is complete, and stays as it is.
        """
        give_back(mirror := self._presence.mirror)
        if self._is_complete:
            return replace(self._code, written=tuple(sorted(filter(str.isprintable, mirror.all_written()))))
        with entering.inside():
            found = own_modules(entering.copy_of(self._code.job_file))
        files = {name: mirror.outer(os.path.realpath(file)) for name, file in found.items()}
        modules = {name: file for name, file in files.items() if file not in self._reads.written and file.isprintable()}
        code = self._code = self._with_folders_of(modules)
        texts = {entry.path: entry.content for entry in code.entries if entry.kind is Kind.FILE}
        for file, digest in self._presence.finder.from_outside.items():
            if file in texts and hashlib.sha256(texts[file]).digest() != digest and file not in self._reads.written:
                raise BadInput(f"{file} was edited while the job was being built. Run the command again.")
        sources = [texts[code.job_file], *(texts.get(file) or _text_of(file) for _, file in sorted(modules.items()))]
        written = mirror.all_written()
        read = sorted(texts[path] for path in self._reads.copied - written if path in texts and path[-3:] != ".py")
        return replace(
            code,
            modules={name: file for name, file in modules.items() if file in texts},
            hash=hashlib.blake2b(msgspec.msgpack.encode(sources), digest_size=8).hexdigest(),
            read_hash=digest_of(msgspec.msgpack.encode(read)),
            written=tuple(sorted(filter(str.isprintable, written))),
            outside=self._reads.outside(code, texts.keys() & self._presence.finder.from_outside),
        )

    def _with_folders_of(self, modules: dict[str, str]) -> JobCode:
        copied, ignored = {entry.path for entry in self._code.entries if entry.kind is Kind.FILE}, packing.Ignored()
        folders = {os.path.dirname(file) for file in set(modules.values()) - copied if file not in ignored}
        folders -= {os.path.dirname(path) for path in copied}
        return packing.extend(self._code, sorted(folders)) if folders else self._code


@contextlib.contextmanager
def copied(job_file: str, submitted: JobCode | None = None) -> Iterator[CommandsCopy]:
    """Runs a block in which the job's code runs in a copy: the one that this command has, or else a new one."""
    if _commands:
        yield _commands[-1]
        return
    code = submitted or packing.pack(job_file)
    with contextlib.ExitStack() as stack:
        mirror, lock = unpacking.unpack(code)
        stack.callback(_release, mirror, lock, os.getpid())
        _refuse_own_changes(mirror, code)
        presence = stack.enter_context(entering.using(mirror))
        stack.enter_context((reads := Reads(presence)).noted())
        os.environ[COPY_VARIABLE] = mirror.place
        stack.callback(os.environ.pop, COPY_VARIABLE, None)
        _commands.append(copy := CommandsCopy(code, presence, reads))
        stack.callback(_commands.pop)
        yield copy


def copy_for_good(job_file: str, submitted: JobCode | None = None) -> CommandsCopy:
    """Gives a process that is there for one job its copy. That outlasts the job's own exit handlers."""
    atexit.register(_for_good.close)
    _show_own_paths()
    return _for_good.enter_context(copied(job_file, submitted))


def move_in(code: JobCode) -> None:
    """Has this process, which only builds the job and makes its batches, live in a copy from now on."""
    if _commands:
        return
    presence = entering.current()
    if not (presence and presence.mirror.identity == code.identity):
        _live_in(unpacking.unpack(code)[0])
    presence = entering.current()
    assert presence
    presence.mirror.modules = code.modules
    _refuse_own_changes(presence.mirror, code)


def move_in_early() -> str | None:
    """Does the same with the copy of the command that has started this process, and returns its identity."""
    if not (held := unpacking.hold(os.environ.get(COPY_VARIABLE, ""))):
        return None
    _live_in(held[0])
    return held[0].identity


def give_back(mirror: Mirror) -> None:
    """Passes on what other programs have written into a copy. Whoever clears the copy tries again, and reports."""
    try:
        mirror.give_back()
    except OSError as error:
        logger.info("What the job has written stays in %s for now: %s", mirror.prefix, error)


def _refuse_own_changes(mirror: Mirror, code: JobCode) -> None:
    """Data may change while a job runs, since its batches are compared. Its code and its settings may not."""
    own = (path for path in code.outside if path.endswith(".py") or path in mirror.stamps)
    refuse_changes(mirror, {path: code.outside[path] for path in own})


def _live_in(mirror: Mirror) -> None:
    def give_back_steadily() -> None:
        while True:
            time.sleep(GIVE_BACK_EVERY_S)
            give_back(mirror)

    atexit.register(_for_good.close)
    _show_own_paths()
    presence = _for_good.enter_context(entering.using(mirror))
    presence.go_in()
    start_helper("give-back", give_back_steadily)


def _release(mirror: Mirror, lock: int, owner: int) -> None:
    if os.getpid() == owner:  # A process that the job has forked may run the exit handlers too.
        give_back(mirror)
        os.close(lock)
        unpacking.clear_unused(Path(mirror.place).parent)


def _text_of(file: str) -> bytes:
    with contextlib.suppress(OSError):
        return Path(file).read_bytes()
    return b""


def _show_own_paths() -> None:
    """Has warnings and uncaught exceptions name the user's files."""
    format_warning = warnings.formatwarning

    def show_exception(_: Any, error: BaseException, __: Any) -> None:
        import traceback

        print(as_shown("".join(traceback.format_exception(error))), end="", file=sys.stderr)

    warnings.formatwarning = lambda *given, **more: as_shown(format_warning(*given, **more))
    if sys.excepthook is sys.__excepthook__:
        sys.excepthook = show_exception

"""Remembers in the user's cache how far each run had come, to tell when all of a run has been put back from a backup.

Nothing in such a run shows that it has gone back, so only a machine that has led the run can tell. There it is refused
like any log that has lost commits, until the user names the step (journal/restored-directories.md).
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from meshcut.commits.failures import Damaged
from meshcut.commits.log.reader import LogReader
from meshcut.storage.kinds import cache_folder, locate


class _Seen(msgspec.Struct, frozen=True):
    run: str
    step: int
    committed: int
    """The log's `LogExtent.committed`, which unlike the step does not fall with `--from-step`."""


def remember(run_dir: str | Path, run_id: str, step: int, committed: int) -> None:
    """Notes a commit, if the user has a cache."""
    with contextlib.suppress(OSError):
        (path := _path(run_dir)).parent.mkdir(0o700, parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(_Seen(run_id, step, committed)))


def forget(run_dir: str | Path) -> None:
    """Drops the note, once the user has named the step to go on from."""
    with contextlib.suppress(OSError):
        _path(run_dir).unlink()


def refuse_if_put_back(run_dir: str | Path, log: LogReader, flag: str) -> None:
    """Raises Damaged if this user has seen a later commit of this run, in this place, than the log now has."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        seen = msgspec.json.decode((path := _path(run_dir)).read_bytes(), type=_Seen)
        is_ahead = seen.run == log.run_id and seen.committed > log.extent.committed
        if is_ahead and seen.committed > log.refreshed().extent.committed:  # The run may be training.
            raise Damaged(
                f"This run has committed step {seen.step}, and {run_dir} no longer has that commit. It may have been "
                "put back from an older backup. Look for a newer copy. To do without the later steps, give "
                f"{flag} {log.latest.step if log.latest else 0}, or delete {path}."
            )


def _path(run_dir: str | Path) -> Path:
    return cache_folder("seen") / hashlib.blake2b(os.fsencode(locate(run_dir)), digest_size=16).hexdigest()

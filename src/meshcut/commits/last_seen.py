"""Remembers in the user's cache how far each run had come, to tell when all of a run has been put back from a backup.

Nothing in such a run shows that it has gone back, so only a machine that has submitted it, led it or stood by can tell.
There it is refused like any log that has lost commits, until the user names the step (journal/restored-directories.md).
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from meshcut.commits.failures import Damaged
from meshcut.commits.log.reader import LogReader
from meshcut.storage.kinds import bucket_url, locate
from meshcut.storage.user_cache import cache_folder, write_cached


class Seen(msgspec.Struct, frozen=True):
    """The latest commit of a run that this user has seen."""

    run: str
    step: int = 0
    committed: int = 0
    """The log's `LogExtent.committed`, which unlike the step does not fall with `--from-step`."""
    named_ms: int = 0
    """Its `Head.named_ms`. A step that is named later, on any machine, supersedes the note."""

    @staticmethod
    def of(log: LogReader) -> "Seen":
        """Returns the latest commit of a log."""
        return Seen(
            log.run_id, latest.step if (latest := log.retained.latest) else 0, log.extent.committed, log.head.named_ms
        )

    def is_beyond(self, other: "Seen") -> bool:
        """Returns whether the other lacks this commit, and no user has accepted that."""
        return (self.named_ms, self.committed) > (other.named_ms, other.committed)


def remember(run_dir: str | Path, seen: Seen) -> None:
    """Notes a commit, if the user has a cache and it has no later one."""
    with contextlib.suppress(OSError):
        if seen.is_beyond(recall(run_dir, seen.run)):
            write_cached(_paths(run_dir, seen.run)[0], msgspec.json.encode(seen))


def recall(run_dir: str | Path, run_id: str) -> Seen:
    """Returns the note on a run in this place, which has no commit if there is none."""
    return _find(run_dir, run_id)[0]


def refuse_if_put_back(run_dir: str | Path, log: LogReader, flag: str) -> None:
    """Raises Damaged if this user has seen a later commit of this run, in this place, than the log now has."""
    seen, path = _find(run_dir, log.run_id)
    if seen.is_beyond(Seen.of(log)) and seen.is_beyond(Seen.of(log.refreshed())):  # The run may be training.
        raise Damaged(
            f"This run has committed step {seen.step}, and {run_dir} no longer has that commit. It may have been "
            "put back from an older backup. Look for a newer copy. To do without the later steps, give "
            f"{flag} {log.latest.step if log.latest else 0}, or delete {path}."
        )


def _find(run_dir: str | Path, run_id: str) -> tuple[Seen, Path | None]:
    with contextlib.suppress(OSError):
        for path in _paths(run_dir, run_id):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                if (seen := msgspec.json.decode(path.read_bytes(), type=Seen)).run == run_id:
                    return seen, path
    return Seen(run_id), None


def _paths(run_dir: str | Path, run_id: str) -> list[Path]:
    """Returns the note's path, and then the one that it had in 0.3.0."""
    folder, keys = (
        cache_folder("seen"),
        (f"{run_id} {bucket_url(run_dir) or os.path.realpath(run_dir)}", locate(run_dir)),
    )
    return [folder / hashlib.blake2b(os.fsencode(key), digest_size=16).hexdigest() for key in keys]

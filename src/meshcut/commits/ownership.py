"""Tells whether a directory is the one that a run is using, so that no run writes or deletes another's files.

Every log entry holds the run's random identifier, and so does the name of an empty file among the shards, the label. A
copy of the directory has both, so where the log is in the directory, an `Identity` also names a recent entry and its
random writer. A copy lacks that entry, and a copy that was resumed has another writer's in its place:

                    label    entry 7     entry 8
    the run         9f3c     writer a1   writer b2     <- Identity(run="9f3c", entry=8, writer="b2")
    a copy          9f3c     writer a1
    a resumed copy  9f3c     writer a1   writer c3
    another run     04d7

With local disks the label is enough. A copy of one machine's directory is only an old disk, which is never trusted.
A directory with no label is an emptied disk, and is used again, unless the disk that it was on has been unmounted.
"""

import contextlib
import os
import re
from pathlib import Path

from meshcut.commits.disk import Disk
from meshcut.commits.etcd_settings import remembered_name
from meshcut.commits.failures import WrongDirectory
from meshcut.commits.log import entries
from meshcut.commits.log.files import FileLog
from meshcut.commits.records import Identity
from meshcut.commits.store import FileStore, ShardStore

_mount_points: dict[tuple[str, str], Path] = {}
"""Where the local disk was mounted when this process first looked at a directory, by that and its run."""


class Ownership:
    """The label among a run's shards, and the log beside them. Its methods raise OSError if they cannot tell."""

    def __init__(self, run_dir: str | Path, shards: ShardStore, log: entries.EntryStore) -> None:
        self.entries = log
        self._run_dir = run_dir
        self._shards = shards

    def labels(self) -> set[str]:
        """Returns the identifiers of the runs that have claimed the directory."""
        matches = (re.fullmatch(r"\.run-([0-9a-f]+)", name) for name in self._shards.names())
        return {match[1] for match in matches if match}

    def others(self, run_id: str) -> set[str]:
        """Returns the labels of other runs, unless there is this run's. That spares a listing of all the commits."""
        return set() if self.has_label(run_id) else self.labels() - {run_id}

    def check(self, identity: Identity) -> None:
        """Raises WrongDirectory unless the run may write here. It may raise LogUnavailable."""
        if others := self.others(identity.run):
            raise WrongDirectory(f"{self._run_dir} belongs to another run ({min(others)}, not {identity.run})")
        if identity.etcd_name is None:
            self._check_log_entry(identity)
        # It looks for the label again, since another worker may just have claimed the disk, and saved.
        elif not self.has_label(identity.run) and (why := self._why_taken(identity.etcd_name)):  # noqa: SIM102
            if not self.has_label(identity.run):
                raise WrongDirectory(f"{self._run_dir} {why}")

    def claim(self, identity: Identity) -> None:
        """Does `check`, and then labels the directory unless it has its label."""
        if self.has_label(identity.run):
            if identity.etcd_name is None:
                self._check_log_entry(identity)
            return
        self.check(identity)
        self._shards.mark([label := f".run-{identity.run}"])
        if others := self.labels() - {identity.run}:
            self._shards.delete(label)
            raise WrongDirectory(
                f"{self._run_dir} has just been taken by another run ({min(others)}, not {identity.run})"
            )

    def has_label(self, run_id: str) -> bool:
        """Returns whether this run has claimed the directory."""
        try:
            self._shards.size(f".run-{run_id}")
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def _check_log_entry(self, identity: Identity) -> None:
        if (data := self._read_entry(identity.entry)) is None:
            what = "is a copy of the run's directory" if self.labels() else "does not hold the run"
            raise WrongDirectory(f"{self._run_dir} {what}: it lacks entry {identity.entry} of the commit log")
        try:
            writer = entries.decode(data, identity.entry).writer
        except ValueError:
            return  # Damage to an entry must not stop later saves, and the label has been checked.
        if writer != identity.writer:
            raise WrongDirectory(
                f"{self._run_dir} holds another run, or a fork of this one: log entry {identity.entry} differs"
            )

    def _read_entry(self, index: int) -> bytes | None:
        return self.entries.read(index)

    def _why_taken(self, etcd_name: str) -> str | None:
        """Says why a run whose log is in etcd may not keep its copies here, if it may not."""
        return "is no local disk, and the run keeps its commit log in etcd"


class DirectoryOwnership(Ownership):
    """The ownership of a directory on a file system."""

    def __init__(self, run_dir: Path, disk: Disk) -> None:
        super().__init__(run_dir, FileStore(run_dir / "shards", disk), FileLog(run_dir / "log", disk))
        self._disk = disk

    def check(self, identity: Identity) -> None:
        self._require_mounted(identity)
        super().check(identity)

    def claim(self, identity: Identity) -> None:
        self._require_mounted(identity)
        super().claim(identity)

    def _require_mounted(self, identity: Identity) -> None:
        if identity.has_local_disks and (at := self._disk.read_through(lambda: unmounted(self._run_dir, identity.run))):
            raise WrongDirectory(f"{self._run_dir} was on the disk at {at}, which is no longer mounted")

    def _read_entry(self, index: int) -> bytes | None:
        if (data := self.entries.read(index)) is not None:
            return data
        self._disk.names(Path(self.entries.place(index)).parent)  # A listing makes NFS forget that a name was missing.
        return self.entries.read(index)

    def _why_taken(self, etcd_name: str) -> str | None:
        if self._disk.names(Path(self._run_dir, "log")):
            return "belongs to another run, whose commit log is not in etcd"
        if (name := remembered_name(self._run_dir)) not in (None, etcd_name):
            return f"belongs to another run, whose name in etcd is {name}"
        return "holds the shards of an unknown run" if any(map(self._shards.names, self._shards.names())) else None


def is_another_runs(run_dir: str | Path, run_id: str) -> bool:
    """Returns whether a directory is known to have another run's label. With no `run_id` it never is."""
    with contextlib.suppress(OSError):
        return bool(run_id and DirectoryOwnership(Path(run_dir), Disk()).others(run_id))
    return False


def unmounted(run_dir: str | Path, run_id: str) -> Path | None:
    """Returns the mount point of a run's local disk, if it is bare now. Another disk may take that one's place."""
    if (key := (str(run_dir), run_id)) not in _mount_points:
        _mount_points[key] = _mount_points.get((str(run_dir), "")) or _mount_point_of(run_dir)
    return None if _is_mount_point(at := _mount_points[key]) else at


def find_mount_point(run_dir: str | Path) -> str:
    """Returns where a directory's file system is mounted, or "" if it does not say."""
    with contextlib.suppress(OSError):
        return str(_mount_point_of(run_dir))
    return ""


def expect_mount_point(run_dir: str | Path, mount_point: str) -> None:
    """Takes what an earlier process has found, since the disk may have been unmounted before this one began."""
    _mount_points[str(Path(run_dir)), ""] = Path(mount_point)


def _mount_point_of(run_dir: str | Path) -> Path:
    shards = Path(os.path.realpath(Path(run_dir, "shards")))
    return next(filter(_is_mount_point, (shards, *shards.parents)))


def _is_mount_point(path: Path) -> bool:
    """Unlike `os.path.ismount`, it raises the error of a disk that fails."""
    try:
        return path == path.parent or path.stat().st_dev != path.parent.stat().st_dev
    except (FileNotFoundError, NotADirectoryError):
        return False

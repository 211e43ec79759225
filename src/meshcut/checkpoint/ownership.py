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
"""

import contextlib
import re
from pathlib import Path

from meshcut.checkpoint.disk import Disk
from meshcut.checkpoint.etcd_settings import remembered_etcd
from meshcut.checkpoint.failures import Damaged, WrongDirectory
from meshcut.checkpoint.log import entries
from meshcut.checkpoint.log.files import FileLog
from meshcut.checkpoint.records import Identity


def labels(disk: Disk, run_dir: Path) -> set[str]:
    """Returns the identifiers of the runs that have claimed the directory."""
    matches = (re.fullmatch(r"\.run-([0-9a-f]+)", name) for name in disk.names(run_dir / "shards"))
    return {match[1] for match in matches if match}


def is_another_runs(run_dir: str | Path, run_id: str) -> bool:
    """Returns whether the directory is known to have another run's label. With no `run_id` it never is."""
    disk = Disk()
    with contextlib.suppress(OSError):
        if run_id and not _has_label(disk, Path(run_dir), run_id):
            return bool(labels(disk, Path(run_dir)) - {run_id})  # Another process may just have added our label.
    return False


def check(disk: Disk, run_dir: Path, identity: Identity) -> None:
    """Raises WrongDirectory unless the run may write here, and OSError or LogUnavailable if that cannot be told."""
    found = {identity.run} if _has_label(disk, run_dir, identity.run) else labels(disk, run_dir)
    if others := found - {identity.run}:
        raise WrongDirectory(f"{run_dir} belongs to another run ({min(others)}, not {identity.run})")
    if identity.etcd_name is None:
        _check_log_entry(disk, run_dir, identity)
    elif not found:
        try:
            _check_is_free(disk, run_dir, identity.etcd_name)
        except WrongDirectory:
            if not _has_label(disk, run_dir, identity.run):  # Another worker may just have claimed it, and saved.
                raise


def claim(disk: Disk, run_dir: Path, identity: Identity) -> None:
    """Does `check`, and then labels the directory unless it has its label."""
    check(disk, run_dir, identity)
    if _has_label(disk, run_dir, identity.run):
        return
    label = _label(run_dir, identity.run)
    disk.make_directory(label.parent)
    with contextlib.suppress(FileExistsError):
        disk.close(disk.create(label))
    if others := labels(disk, run_dir) - {identity.run}:
        with contextlib.suppress(FileNotFoundError):
            disk.remove(label)
        raise WrongDirectory(f"{run_dir} has just been taken by another run ({min(others)}, not {identity.run})")
    disk.sync_directory(label.parent)


def _label(run_dir: Path, run_id: str) -> Path:
    return run_dir / "shards" / f".run-{run_id}"


def _has_label(disk: Disk, run_dir: Path, run_id: str) -> bool:
    """Looks for one label without listing the shards' directory, which may hold thousands of commits."""
    try:
        disk.size(_label(run_dir, run_id))
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def _check_log_entry(disk: Disk, run_dir: Path, identity: Identity) -> None:
    log = FileLog(run_dir / "log", disk)
    if (data := log.read(identity.entry)) is None:
        disk.names(Path(log.place(identity.entry)).parent)  # A listing makes NFS forget that a name was missing.
        data = log.read(identity.entry)
    if data is None:
        what = "is a copy of the run's directory" if labels(disk, run_dir) else "does not hold the run"
        raise WrongDirectory(f"{run_dir} {what}: it lacks entry {identity.entry} of the commit log")
    try:
        writer = entries.decode(data, identity.entry).writer
    except ValueError:
        return  # Damage to an entry must not stop later saves, and the label has been checked.
    if writer != identity.writer:
        raise WrongDirectory(f"{run_dir} holds another run, or a fork of this one: log entry {identity.entry} differs")


def _check_is_free(disk: Disk, run_dir: Path, etcd_name: str) -> None:
    """Accepts a directory that has no shards, and nothing else of another run."""
    if disk.names(run_dir / "log"):
        raise WrongDirectory(f"{run_dir} belongs to another run, whose commit log is not in etcd")
    try:
        remembered = remembered_etcd(run_dir)
    except Damaged:
        remembered = None
    if remembered and remembered.name != etcd_name:
        raise WrongDirectory(f"{run_dir} belongs to another run, whose name in etcd is {remembered.name}")
    shards = run_dir / "shards"
    if any(disk.names(shards / name) for name in disk.names(shards)):
        raise WrongDirectory(f"{run_dir} holds the shards of an unknown run")

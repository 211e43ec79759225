"""A member's data directory. Data that is replaced is moved aside, and goes only once the member has caught up.

member/           etcd's own files: the write-ahead log (WAL), and a database that is built from it
rejoining         exists from when the others have committed without this member until it has caught up
replaced-TIME/    holds the `member` that was there before a rejoin
replaced-db       is the database that was there before a start from this disk
kept-TIME/        is replaced data that may hold something that the cluster lacks, so only the operator deletes it
"""

import contextlib
import fcntl
import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from meshcut.commits.disk import Disk, publish
from meshcut.deploy.etcd import snapshots, wal


@dataclass(frozen=True)
class DataDir:
    """The changes that Meshcut makes to a member's data directory. Each may raise OSError, and may be repeated."""

    path: Path

    def is_empty(self) -> bool:
        """Returns whether no member has ever run here."""
        return not (self.path / "member").exists() and not self.is_rejoining()

    def is_rejoining(self) -> bool:
        """Returns whether a rejoin has begun, and the member has not yet caught up."""
        return (self.path / "rejoining").exists()

    def is_in_use(self) -> bool:
        """Returns whether a `meshcut etcd` has locked the directory."""
        directory = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.flock(directory, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        finally:
            os.close(directory)
        return False

    def log_end(self) -> wal.LogEnd:
        """Returns what this member tells the others about its log."""
        end = wal.log_end(self.path)
        if end.exists:
            voters, has_runs = wal.count_voters(self.path), wal.has_runs(self.path)
            history = snapshots.history_id(self.path)
            lacks_runs = not (history or wal.has_snapshot(self.path))
            return end._replace(voters=voters, has_runs=has_runs, history=history, lacks_runs=lacks_runs)
        return wal.GIVEN_UP if self.is_rejoining() else wal.NO_LOG

    def set_database_aside(self) -> None:
        """Makes etcd build its database again from what has checksums: the WAL, and after a snapshot a copy."""
        database, aside = self.path / "member" / "snap" / "db", self.path / "replaced-db"
        if wal.has_snapshot(self.path):
            snapshots.restore_database(self.path, database)
        elif aside.exists():
            database.unlink(missing_ok=True)  # It comes from a start that never caught up.
        elif database.exists():
            database.rename(aside)

    def begin_rejoin(self) -> None:
        """Durably moves etcd's files aside, so that this member can only start again as a new one."""
        disk, member = Disk(), self.path / "member"
        disk.make_directory(self.path)
        if self.is_rejoining() and member.exists():  # Attempts that never caught up must not pile up.
            for aside in self.path.glob("replaced-[0-9]*"):
                if _covers(self.path, aside):
                    shutil.rmtree(aside)
            if not wal.files(self.path) or any(_covers(aside, self.path) for aside in self.path.glob("replaced-*")):
                shutil.rmtree(member)
        wal.release_unused_space(self.path)
        publish(disk, self.path / "rejoining", [], replace=True)
        if member.exists():
            aside = self.path / f"replaced-{time.time_ns()}"
            aside.mkdir()
            member.rename(aside / "member")
            disk.sync_directory(aside)
        disk.sync_directory(self.path)

    def finish_catching_up(self) -> list[Path]:
        """Deletes the replaced data that the member's log now covers, and returns the directories that it kept."""
        (self.path / "rejoining").unlink(missing_ok=True)
        (self.path / "replaced-db").unlink(missing_ok=True)
        Disk().sync_directory(self.path)
        kept = []
        for aside in self.path.glob("replaced-*"):
            if _covers(self.path, aside):
                shutil.rmtree(aside)
            else:
                kept.append(aside.rename(aside.with_name(aside.name.replace("replaced", "kept"))))
        return kept


def _covers(data_dir: Path, other: Path) -> bool:
    """Returns whether the log in `data_dir` has every entry of the log in `other`, which can be read to its end.

    A cluster that was founded again at the same addresses has the same ID, and soon a higher term and a longer log. So
    only the entries themselves can show that nothing would be lost. A snapshot stands for those of its own history.
    """
    with contextlib.suppress(OSError):
        if wal.cluster_id(other) == wal.cluster_id(data_dir) and not wal.is_damaged(other):
            is_same_history = 0 != snapshots.history_id(other) == snapshots.history_id(data_dir)
            ours, covered = wal.entry_digests(data_dir), wal.snapshot_end(data_dir).position if is_same_history else 0
            theirs = wal.entry_digests(other).items()
            return all(ours[at] == digest if at in ours else at <= covered for at, digest in theirs)
    return False

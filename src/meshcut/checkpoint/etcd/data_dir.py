"""A member's data directory. Data that is replaced is moved aside, and goes only once the member has caught up.

member/           etcd's own files: the write-ahead log (WAL), and a database that is built from it
rejoining         exists from when the others have committed without this member until it has caught up
replaced-TIME/    holds the `member` that was there before a rejoin
replaced-db       is the database that was there before a start from this disk
kept-TIME/        is replaced data that may hold something that the cluster lacks, so only the operator deletes it
"""

import contextlib
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from meshcut.checkpoint.disk import Disk, publish
from meshcut.checkpoint.etcd import wal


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

    def log_end(self) -> wal.LogEnd:
        """Returns what this member tells the others about its log."""
        end = wal.log_end(self.path)
        if end.exists:
            return end._replace(voters=wal.count_voters(self.path))
        return wal.GIVEN_UP if self.is_rejoining() else wal.NO_LOG

    def set_database_aside(self) -> None:
        """Makes etcd build its database again from the WAL, since only the WAL has checksums."""
        database, aside = self.path / "member" / "snap" / "db", self.path / "replaced-db"
        if not database.exists() or wal.has_snapshot(self.path):
            return
        if aside.exists():
            database.unlink()  # It comes from a start that never caught up.
        else:
            database.rename(aside)

    def begin_rejoin(self) -> None:
        """Durably moves etcd's files aside, so that this member can only start again as a new one."""
        disk, member = Disk(), self.path / "member"
        disk.make_directory(self.path)
        has_original = any(self.path.glob("replaced-*/member"))
        if self.is_rejoining() and member.exists() and (has_original or not wal.files(self.path)):
            shutil.rmtree(member)  # It comes from an attempt that never caught up, and these must not pile up.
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
            if self._covers(aside):
                shutil.rmtree(aside)
            else:
                kept.append(aside.rename(aside.with_name(aside.name.replace("replaced", "kept"))))
        return kept

    def _covers(self, aside: Path) -> bool:
        """A cluster that was founded again at the same addresses has the same ID, so the logs are compared too."""
        with contextlib.suppress(OSError):
            same_cluster = wal.cluster_id(aside) == wal.cluster_id(self.path)
            return same_cluster and wal.log_end(aside) <= wal.log_end(self.path)
        return False

"""The two storages that keep shards in a directory: one that all machines share, or one on each machine's disk."""

import contextlib
import itertools
import os
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

import msgspec

from meshcut.checkpoint import locks
from meshcut.checkpoint.disk import Disk, publish
from meshcut.checkpoint.etcd_settings import Etcd, copied_from, remember_etcd, remembered_name
from meshcut.checkpoint.failures import Damaged, LogUnavailable, WrongDirectory
from meshcut.checkpoint.log.entries import EntryStore
from meshcut.checkpoint.log.log import CommitLog
from meshcut.checkpoint.receipts import describe_lost_commit, read_receipt
from meshcut.checkpoint.records import Checkpoint, Commit, Identity, LogExtent, Placement, Run, Save
from meshcut.checkpoint.shards.shards import Shards
from meshcut.checkpoint.storages.interface import Pin, Say, Storage
from meshcut.errors import BadInput
from meshcut.permissions import refuse_if_exposed
from meshcut.storage import refuse_if_in_memory

ETCD_START_S = 300.0
"""How long a command that starts waits for etcd. There is a limit because its address may be wrong."""


class _Directory(Storage):
    """What a directory is like, wherever its commit log is."""

    def __init__(self, run_dir: str | Path) -> None:
        super().__init__(str(run_dir))
        self._path = Path(run_dir)

    def shards(self, disk: Disk | None = None) -> Shards:
        shards = Shards(self._path, disk)
        shards.is_shared = self.is_shared
        return shards

    def check(self, is_rehearsal: bool) -> None:
        refuse_if_exposed(self._path, may_be_missing=True)
        if not is_rehearsal:
            refuse_if_in_memory(self._path, self._path / "shards", self._path / "log")
        if os.path.exists(self._path) and not os.path.isdir(self._path):
            raise BadInput(f"{self._path} is not a directory. Choose another --run-dir.")

    def check_free(self, log: CommitLog) -> None:
        for part in filter(os.path.islink, (self._path / "shards", self._path / "log")):
            raise BadInput(
                f"{part} is a link, so a copy of this run would share it, and each would delete the other's commits. "
                f"Put the folder itself there. To use another disk, move all of {self._path}, which may be a link."
            )

    def lock(self, shared: bool) -> AbstractContextManager[None]:
        return locks.lock_run(self._path, shared)

    def is_live(self) -> bool | None:
        return locks.is_live(self._path)

    def reading(self) -> AbstractContextManager[None]:
        refuse_if_exposed(self._path, may_be_missing=True)
        return contextlib.nullcontext()

    def pin(self) -> Pin:
        return locks.SavePin(self._path)

    def read_file(self, name: str) -> bytes:
        return (self._path / name).read_bytes()

    def write_file(self, name: str, data: bytes) -> None:
        publish(Disk(), self._path / name, [data], replace=True)

    def delete_file(self, name: str) -> None:
        (self._path / name).unlink(missing_ok=True)


class SharedDirectory(_Directory):
    """One directory that holds everything. On several machines it must be on a file system that they share."""

    shares_history = True


class LocalDisks(_Directory):
    """A directory on each machine's own disk, with the commit log in etcd."""

    is_shared = False
    etcd: Etcd

    def __init__(self, run_dir: str | Path, etcd: Etcd) -> None:
        super().__init__(run_dir)
        self.etcd = etcd

    @property
    def log_name(self) -> str:
        return self.etcd.name

    @property
    def flags(self) -> list[str]:
        return [self.etcd.flags]

    def remember(self) -> None:
        if not copied_from(self._path):  # An agent may use a copy, which must not then pass for the original.
            remember_etcd(self.run_dir, self.etcd)

    def kept_commits(self, run_id: str) -> list[tuple[Commit, Placement | None]]:
        """Reads them from etcd, and never touches this machine's disk."""
        from meshcut.checkpoint.etcd.history import EtcdHistory  # It needs an extra, which most runs do without.

        return CommitLog(EtcdHistory(self.etcd), etcd_name=self.etcd.name, run_id=run_id).commits_to_keep()

    def open_log(self, *, skip_damaged: bool = False, disk: Disk | None = None) -> CommitLog:
        try:
            return super().open_log(skip_damaged=skip_damaged, disk=disk)
        except Damaged as error:
            if lost := self.lost_commit(None):
                raise Damaged(f"{error}\n{describe_lost_commit(self.run_dir, lost[0].commit.step)}") from None
            raise

    def lost_commit(self, step: int | None) -> tuple[Checkpoint, Run] | None:
        if not (found := read_receipt(shards := self.shards(), step)):
            return None
        (receipt, run), noted = found, shards.log_extent()
        is_latest = receipt.extent.committed >= noted.committed  # If not, another machine has led since.
        if not (is_latest if step is None else step == receipt.checkpoint.commit.step):
            return None
        return (receipt.checkpoint, run) if receipt.extent.exceeds(self.open_log_as_it_is().extent) else None

    def _evidence(self, shards: Shards) -> tuple[list[Save], LogExtent, set[str]]:
        try:
            return super()._evidence(shards)
        except LogUnavailable:
            return [], LogExtent(), set()  # A dead disk knows no more than an empty one, and holds no log.

    def _log(self, shards: Shards, labels: set[str], skip_damaged: bool) -> CommitLog:
        with contextlib.suppress(OSError):
            if Disk().names(self._path / "log"):
                raise BadInput(f"The log of {self._path} is in that directory, not in etcd. Leave out --etcd.")
        log = CommitLog(etcd_log(self.etcd), skip_damaged=skip_damaged, etcd_name=self.etcd.name)
        if log.run_id and labels - {log.run_id}:
            raise BadInput(
                f"{self._path} belongs to another run than the one that etcd knows as {self.etcd.name}. "
                "Give this run its own directory, or the other's --etcd-name."
            )
        return log

    def verify(self, checkpoint: Checkpoint | None) -> None:
        """Does nothing, since it is the agents that verify the copies."""

    def confirm_log(self, shards: Shards) -> None:
        """Does nothing, since the log does not depend on any directory."""

    def check(self, is_rehearsal: bool) -> None:
        super().check(is_rehearsal)
        etcd_log(self.etcd)

    @contextlib.contextmanager
    def awaited(self, say: Say) -> Iterator[None]:
        """Waits until etcd can take the run's entries, since after a power cut it starts together with this command."""
        from meshcut.checkpoint.etcd import client  # It needs an extra, which most runs do without.

        log, deadline = client.EtcdLog(self.etcd), time.monotonic() + ETCD_START_S
        for attempt in itertools.count():
            try:
                log.await_founding()
                break
            except client.WrongCredentials as error:
                raise BadInput(str(error)) from None
            except LogUnavailable as error:
                if time.monotonic() > deadline:
                    raise
                if attempt == 0:
                    say(f"{error}\nThis command waits for up to {ETCD_START_S:.0f} s.")
        with client.outlasting_outages(lambda outage: say(f"{outage}\nThis command waits until it is back.")):
            yield

    def check_name(self, machine: str, claims: bool) -> None:
        if remembered_name(self._path):
            return
        path = os.fsencode(os.path.abspath(self._path))
        paths = etcd_log(msgspec.structs.replace(self.etcd, name=f"{self.etcd.name} on {machine}"))
        if claims:
            paths.create(0, path)
        if (first := paths.read(0) or path) != path:
            raise BadInput(
                f"{os.fsdecode(path)} would share its log in etcd with {os.fsdecode(first)}, which has the same name "
                "and secret. For a new run, give every coordinator an --etcd-name of your choice. If the run has only "
                f"moved, give --etcd-name {self.etcd.name}."
            )

    def check_free(self, log: CommitLog) -> None:
        super().check_free(log)
        if original := copied_from(self._path):
            raise BadInput(
                f"{self._path} is a copy of {original}, and shares its commit log in etcd, so training in either would "
                "retire the other's commits. To fork the run, use a new directory and --fork-from. If this is now "
                f"its only directory, delete its etcd.json, and give --etcd and --etcd-name {self.etcd.name}."
            )
        try:
            with contextlib.suppress(OSError):
                self.shards().ownership.check(log.identity or Identity("new", 0, "", self.etcd.name))
        except WrongDirectory as problem:
            raise BadInput(f"{problem}. Give this run a --run-dir of its own, or that run's --etcd-name.") from None

    def claim(self, identity: Identity | None) -> None:
        super().claim(identity)
        with contextlib.suppress(OSError):  # The log is in etcd, and the run needs no room on this disk.
            remember_etcd(self._path, self.etcd)

    def read_file(self, name: str) -> bytes:
        from meshcut.checkpoint.etcd.attachments import Attachment  # It needs an extra, which most runs do without.

        return Attachment(self.etcd, name).read() or super().read_file(name)

    def write_file(self, name: str, data: bytes) -> None:
        """Keeps the file in etcd, since this machine's disk may be lost, or an export may run on another."""
        from meshcut.checkpoint.etcd.attachments import Attachment

        Attachment(self.etcd, name).write(data)


def etcd_log(etcd: Etcd) -> EntryStore:
    """Returns the log's entries in etcd, or refuses the settings. It sends nothing yet."""
    from meshcut.checkpoint.etcd.client import EtcdLog  # It needs an extra, which most runs do without.

    return EtcdLog(etcd)

"""The two storages that keep shards in a directory: one that all machines share, or one on each machine's disk."""

import contextlib
import functools
import itertools
import os
import time
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from meshcut.commits import locks
from meshcut.commits.disk import Disk, publish
from meshcut.commits.etcd_settings import Etcd, copied_from, remember_etcd, remembered_name, remembered_run
from meshcut.commits.failures import Damaged, LogUnavailable, WrongDirectory
from meshcut.commits.log import entries, local_copy
from meshcut.commits.log.local_copy import PART_ENTRIES, era_of
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import Checkpoint, Commit, Identity, LogExtent, Placement, Save
from meshcut.commits.shards.shards import Shards
from meshcut.commits.storages.interface import CopiedLog, Pin, Say, Storage
from meshcut.errors import BadInput
from meshcut.storage.kinds import refuse_if_in_memory
from meshcut.storage.permissions import refuse_if_exposed

if TYPE_CHECKING:
    from meshcut.commits.etcd.client import EtcdLog

ROSTER_FILE = "roster"
"""A launcher's list of the machines that may work for a run, as JSON, each with its failure domain or with "" if it has
left the run."""
_MOST_ENTRIES = 999_999_999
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

    def free_bytes(self) -> int | None:
        with contextlib.suppress(OSError):
            return Disk().free_bytes(next(filter(os.path.exists, (self._path, *self._path.absolute().parents))))
        return None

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

    @property
    def run_id(self) -> str:
        """The run that this directory has worked for or has submitted, or "" if there is none."""
        return min(self.shards().labels(), default="") or remembered_run(self._path, self.etcd.name)

    def remember(self, run_id: str = "") -> None:
        if not copied_from(self._path):  # An agent may use a copy, which must not then pass for the original.
            remember_etcd(self.run_dir, self.etcd, run_id or self.run_id)

    def kept_commits(self, run_id: str) -> list[tuple[Commit, Placement | None]]:
        """Reads them from etcd, and never touches this machine's disk."""
        from meshcut.commits.etcd.history import EtcdHistory  # It needs an extra, which most runs do without.

        return CommitLog(EtcdHistory(self.etcd), etcd_name=self.etcd.name, run_id=run_id).commits_to_keep()

    def open_log(self, *, skip_damaged: bool = False, disk: Disk | None = None) -> CommitLog:
        try:
            log = super().open_log(skip_damaged=skip_damaged, disk=disk)
            if not skip_damaged and (run_id := remembered_run(self._path, self.etcd.name)) not in ("", log.run_id):
                raise Damaged(
                    f"{self._path} stands for the run {run_id}, whose commit log etcd does not have as "
                    f"{self.etcd.name}. Restore the log, or use a new run directory."
                )
            return log
        except Damaged as error:
            raise Damaged(f"{error}{self.advice_on_loss}") from None

    @property
    def copied_log(self) -> CopiedLog:
        return self

    def etcd_as_it_is(self) -> CommitLog:
        """Opens the commit log without comparing it with this machine's disk."""
        return CommitLog(self._connect(), skip_damaged=True, etcd_name=self.etcd.name)

    def floor_in_etcd(self) -> int:
        """Returns the index below which etcd takes no entry of this run's."""
        return self._etcd_log.floor()

    def run_in_etcd(self) -> str:
        """Returns the id of the run whose entries etcd has under this name, even of a part of them, or ""."""
        found = self._etcd_log.scan(0, _MOST_ENTRIES, PART_ENTRIES)
        ids = (entries.decode(data, index).head.run_id for index, data in found if entries.is_intact(data, index))
        return next(filter(None, ids), "")

    def read_entries(self, start: int, stop: int) -> dict[int, bytes]:
        """Returns the first intact entries that etcd has in a range. Most of those below its floor are deleted."""
        floor, found = self._etcd_log.floor(), dict(self._etcd_log.scan(start, stop, PART_ENTRIES))
        end = max(found) + 1 if len(found) == PART_ENTRIES else stop
        intact = {index: data for index, data in found.items() if entries.is_intact(data, index)}
        for index in {
            *found,
            *range(max(start, floor, era_of(end)), end),
        } - intact.keys():  # Another member may have it.
            if entries.is_intact(data := self._etcd_log.read(index) or b"", index):
                intact[index] = data
        return intact

    def files_to_copy(self, run_id: str) -> dict[str, bytes]:
        """Returns the files in etcd that must outlast it: the models' descriptions, and the list of the machines."""
        log, names, files = CommitLog(self._etcd_log, run_id=run_id), {ROSTER_FILE}, {}
        with contextlib.suppress(Damaged):
            names.add(log.run.invocation.model if log.run else "")
            names.update(run.invocation.model for run in log.runs_between(0, log.latest.step if log.latest else 0))
        for name in filter(None, names):
            with contextlib.suppress(Damaged, OSError):
                files[name] = self.read_file(name)
        return files

    def refill(self, log: Mapping[int, bytes], files: Mapping[str, bytes]) -> bool:
        """Writes a whole log into etcd, and returns False if another command has written another last entry.

        The floor rises first. No other writer can add an entry from then on, and until the last entry is there, every
        reader finds the log damaged.
        """
        self._etcd_log.await_founding()
        self._etcd_log.compact(last := max(log), ())
        for name, data in files.items():
            self.write_file(name, data)
        for index in sorted(log.keys() - {last}):
            self._etcd_log.put(index, log[index])
        return self._etcd_log.create(last, log[last]) or self._etcd_log.read(last) == log[last]

    def _connect(self) -> "EtcdLog":
        return etcd_log(self.etcd)

    @functools.cached_property
    def _etcd_log(self) -> "EtcdLog":
        return self._connect()

    @property
    def advice_on_loss(self) -> str:
        """How to put back a log that etcd has lost, as a last line for a message."""
        has_copy = os.path.exists(self._path / local_copy.FILE_NAME)
        if not has_copy and (self.shards().labels() or not self.run_id):
            return ""
        return (
            "\nThe machines have copies of the log. To put it back, run `meshcut serve` on each that is left, and then "
            f"{'here' if has_copy else 'on one of them'}: meshcut restore {self._path} {self.etcd.flags} "
            "--secret-file FILE --from HOST:PORT,..."
        )

    def _evidence(self, shards: Shards) -> tuple[list[Save], LogExtent, set[str]]:
        try:
            return super()._evidence(shards)
        except LogUnavailable:
            return [], LogExtent(), set()  # A dead disk knows no more than an empty one, and holds no log.

    def _log(self, shards: Shards, labels: set[str], skip_damaged: bool) -> CommitLog:
        with contextlib.suppress(OSError):
            if Disk().names(self._path / "log"):
                raise BadInput(f"The log of {self._path} is in that directory, not in etcd. Leave out --etcd.")
        log = CommitLog(self._connect(), skip_damaged=skip_damaged, etcd_name=self.etcd.name)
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
        from meshcut.commits.etcd import client  # It needs an extra, which most runs do without.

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
            remember_etcd(self._path, self.etcd, identity.run if identity else "")

    def read_file(self, name: str) -> bytes:
        from meshcut.commits.etcd.attachments import Attachment  # It needs an extra, which most runs do without.

        return Attachment(self.etcd, name).read() or super().read_file(name)

    def write_file(self, name: str, data: bytes) -> None:
        """Keeps the file in etcd, since this machine's disk may be lost, or an export may run on another."""
        from meshcut.commits.etcd.attachments import Attachment

        Attachment(self.etcd, name).write(data)


def etcd_log(etcd: Etcd) -> "EtcdLog":
    """Returns the log's entries in etcd, or refuses the settings. It sends nothing yet."""
    from meshcut.commits.etcd.client import EtcdLog  # It needs an extra, which most runs do without.

    return EtcdLog(etcd)

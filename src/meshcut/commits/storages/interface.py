"""What the runtime needs of the place in which a run is kept."""

import abc
import contextlib
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from typing import Protocol

from meshcut.commits.disk import Disk
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.failures import Damaged, LogUnavailable
from meshcut.commits.locks import in_use
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import Checkpoint, Commit, Identity, LogExtent, Placement, Save
from meshcut.commits.shards.shards import Shards

Say = Callable[[str], None]


class Pin(Protocol):
    """A reader's claim on saves, which keeps them from being collected. It begins as a claim on all of them."""

    @property
    def holds(self) -> bool:
        """Whether it has any effect. It has none for a user who may only read the run."""

    def narrow(self, saves: Iterable[Save]) -> None:
        """Releases every save but these."""

    def close(self) -> None:
        """Releases them all."""


class CopiedLog(Protocol):
    """A commit log of which each machine keeps a copy beside its shards. Both methods may raise LogUnavailable."""

    def read_entries(self, start: int, stop: int) -> dict[int, bytes]:
        """Returns the first intact entries of a range."""

    def files_to_copy(self, run_id: str) -> dict[str, bytes]:
        """Returns the files beside the log that must outlast it too."""


class Storage(abc.ABC):
    """One run's commit log, shards and locks, as one machine reaches them."""

    is_shared = True
    """Whether every machine reads the same shards. If not, each has a disk of its own and agents keep copies."""
    shares_history = False
    """Whether all machines append to one events.jsonl. If not, their events are mirrored to the coordinators."""
    etcd: Etcd | None = None
    """What another process needs besides `run_dir` in order to open the same storage."""
    read_threads = 1
    """How many shards a command that is no worker should read at once."""
    watch_every_s = 1.0
    """How often an agent makes sure that it is still the run's."""
    are_saves_dear = False
    """Whether a save costs enough, besides its time, that the default interval should be long."""

    def __init__(self, run_dir: str) -> None:
        self.run_dir = run_dir

    @property
    def answers(self) -> int:
        """A number that grows with each answer that this process gets from a store."""
        return 0

    # Finding it again.

    @property
    def log_name(self) -> str | None:
        """The name of the commit log in a service outside `run_dir`, if it is kept in one."""
        return None

    @property
    def flags(self) -> list[str]:
        """The flags with which another command reaches that service."""
        return []

    def remember(self, run_id: str = "") -> None:  # noqa: B027
        """Notes in `run_dir` where the log is, and whose, so that later commands need no such flags."""

    # The shards and the log.

    @abc.abstractmethod
    def shards(self, disk: Disk | None = None) -> Shards:
        """Returns the shards that this machine reaches directly. Every wait for them is a call of `disk`."""

    def open_log(self, *, skip_damaged: bool = False, disk: Disk | None = None) -> CommitLog:
        """Opens the commit log, and changes nothing.

        It raises Damaged if the shards show that the log was once longer, or that it is another run's.
        """
        shards = self.shards(disk)
        saves, seen, labels = self._evidence(shards)  # The log, read next, is at least as new.
        log = self._log(shards, labels, skip_damaged)
        if skip_damaged and log.generation and saves:  # Each generation that is missing began with an entry.
            log.refresh(seen | LogExtent(log.extent.length + saves[-1].generation - log.generation))
        if saves and saves[-1].generation > log.generation:
            raise Damaged(
                f"{self.run_dir} has shards from generation {saves[-1].generation}, but the commit log ends at "
                f"generation {log.generation}: it has lost entries, or is another run's. Restore the log, or use a new "
                "run directory."
            )
        log.refresh(seen)
        if labels and (not log.generation or labels != {log.run_id}) and not skip_damaged:
            raise Damaged(
                f"The shards in {self.run_dir} are those of run {min(labels)}, whose commit log is not there. "
                "Restore the log, or use a new run directory."
            )
        return log

    @property
    def copied_log(self) -> CopiedLog | None:
        """The log, if it could be lost without the shards."""
        return None

    def _evidence(self, shards: Shards) -> tuple[list[Save], LogExtent, set[str]]:
        """Returns what the shards show of the log: their saves, its extent, and the identifier of its run."""
        try:
            return shards.saves(), shards.log_extent(), shards.ownership.labels()
        except OSError as error:
            raise LogUnavailable(
                f"Cannot read {self.run_dir}: {error.strerror}. Check the storage and the permissions."
            ) from None

    def _log(self, shards: Shards, labels: set[str], skip_damaged: bool) -> CommitLog:
        return CommitLog(shards.ownership.entries, skip_damaged=skip_damaged, run_id=min(labels, default=""))

    def kept_commits(self, run_id: str) -> list[tuple[Commit, Placement | None]]:
        """Returns the commits of which agents must keep copies, newest first. Shards that are shared need none."""
        return []

    def verify(self, checkpoint: Checkpoint | None) -> None:
        """Reads every shard of a commit that it is for a command to check, and raises Damaged naming those lost."""
        if checkpoint:
            with self.shards().reader(checkpoint) as reader:
                reader.verify()

    def confirm_log(self, shards: Shards) -> None:
        """Raises WrongDirectory if the log's place has been swapped or unmounted, and so is not the owner's."""
        shards.claim()

    # Starting a command.

    @abc.abstractmethod
    def check(self, is_rehearsal: bool) -> None:
        """Raises BadInput if it is wrongly described, or would not keep what is committed. It only reads."""

    def free_bytes(self) -> int | None:
        """Returns how much more it can take, or None if it does not say."""
        return None

    def refuse_if_expiring(self, save: Save | None = None) -> None:  # noqa: B027
        """Raises BadInput if the storage may delete the run, or this save of it. It leaves nothing behind."""

    def awaited(self, say: Say) -> AbstractContextManager[None]:
        """Waits until the log can be reached. Within the block, an outage is then waited out with no limit."""
        return contextlib.nullcontext()

    def check_name(self, machine: str, claims: bool) -> None:  # noqa: B027
        """Raises BadInput if the default name of a run with standbys is another run's too. It may claim it first."""

    def check_free(self, log: CommitLog) -> None:  # noqa: B027
        """Raises BadInput if the shards here belong with another log than this one."""

    def claim(self, identity: Identity | None) -> None:
        """Labels it as this run's."""
        shards = self.shards()
        shards.owner = identity
        with contextlib.suppress(OSError):  # The disk may be full, and each save claims it anyway.
            shards.claim()

    # Who is using the run.

    @abc.abstractmethod
    def lock(self, shared: bool) -> AbstractContextManager[None]:
        """Says that a command is training, or raises BadInput. A coordinator and its standbys take it as `shared`."""

    @abc.abstractmethod
    def is_live(self) -> bool | None:
        """Returns whether a command is training, or None if this user cannot tell."""

    def refuse_if_live(self) -> None:
        """Raises BadInput if a command is training."""
        if self.is_live():
            raise in_use(self.run_dir)

    @abc.abstractmethod
    def reading(self) -> AbstractContextManager[None]:
        """Surrounds a command that only reads the run. It raises BadInput if that is unsafe or impossible."""

    @abc.abstractmethod
    def pin(self) -> Pin:
        """Keeps saves from being collected."""

    # Small files beside the log.

    @abc.abstractmethod
    def read_file(self, name: str) -> bytes:
        """Returns a file's content, or raises OSError."""

    @abc.abstractmethod
    def write_file(self, name: str, data: bytes) -> None:
        """Durably creates or replaces a file, or raises OSError."""

    @abc.abstractmethod
    def delete_file(self, name: str) -> None:
        """Deletes a file of the run's directory or bucket if it is there, or raises OSError."""

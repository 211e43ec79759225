"""Says who is using a run in a bucket, which has no locks. Each user keeps rewriting an object under `leases/`.

    train-ID      a command that trains alone
    standby-ID    one of several coordinators
    pin-ID        a reader, with the saves that it needs

No two machines' clocks are compared. As with locks, safety against a stale coordinator comes from the commit log, so a
lease that is wrongly taken for dead costs no commit.
"""

import contextlib
import math
import os
import secrets
import threading
import time
from collections.abc import Iterable, Iterator

import msgspec
import psutil

from meshcut.commits.locks import in_use
from meshcut.commits.records import Save
from meshcut.storage.cloud.bucket import READER_PATIENCE_S, Bucket, Found, Patience
from meshcut.system import processes

RENEW_EVERY_S = 2.0
WATCH_S = 6.0
"""A command's lease is dead if it is not renewed while it is watched for this long."""
PIN_LIFE_S = READER_PATIENCE_S + 120.0
"""A pin is dead if it was last renewed this long before the newest lease was. By then its reader has given up."""
RELEASE_PATIENCE_S = 3.0


class _Holder(msgspec.Struct):
    """The content of a lease."""

    pid: int = 0
    pid_space: str = ""
    renewals: int = 0
    saves: tuple[Save, ...] | None = None
    """The saves that a pin holds, or None for all."""

    @property
    def has_ended(self) -> bool:
        """Whether it is known to be gone, as it is at once on the machine where it ran."""
        try:
            return self.pid_space == _pid_space() and psutil.Process(self.pid).status() == psutil.STATUS_ZOMBIE
        except (psutil.NoSuchProcess, ValueError):
            return True


class Lease:
    """A lease of this process, which a thread renews until it is closed. It is also a `Pin`."""

    def __init__(self, folder: Bucket, kind: str, is_revocable: bool = False) -> None:
        self.name = f"{kind}-{secrets.token_hex(8)}"
        self.holds = False
        self._is_revocable = is_revocable
        """Whether it stays lost once a rival has taken it for dead, and deleted it."""
        self._folder = folder
        self._holder = _Holder(os.getpid(), _pid_space())
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._keep, name="renew-lease", daemon=True)

    def take(self) -> None:
        """Writes the lease for the first time, or raises OSError and goes on trying until it is closed."""
        try:
            self._folder.write(self.name, msgspec.json.encode(self._holder))
            self.holds = True
        finally:
            self._thread.start()

    def is_revoked(self) -> bool:
        """Returns whether a rival has deleted it, or raises OSError."""
        return self.name not in self._folder.names()

    def narrow(self, saves: Iterable[Save]) -> None:
        self._holder.saves = tuple(saves)

    def close(self) -> None:
        self._is_closed.set()
        if self.holds:
            self._thread.join(RELEASE_PATIENCE_S)

    def _keep(self) -> None:
        folder = Bucket(self._folder.url, Patience(0))
        while not self._is_closed.wait(RENEW_EVERY_S):
            self._holder.renewals += 1
            with contextlib.suppress(OSError):
                if self._is_revocable:
                    folder.find(self.name)
                folder.write(self.name, msgspec.json.encode(self._holder))
                self.holds = True
        with contextlib.suppress(OSError):
            folder.delete(self.name)


class Leases:
    """All the leases of one run. Its methods may raise OSError."""

    def __init__(self, folder: Bucket) -> None:
        self._folder = folder
        self._first_seen: dict[tuple[str, Found], float] = {}
        self._dead: list[str] = []

    @contextlib.contextmanager
    def training(self, shared: bool, is_revocable: bool = False) -> Iterator[Lease]:
        """Holds a command's lease, or raises BadInput. It looks for rivals after writing, so no two both miss."""
        with contextlib.closing(Lease(self._folder, "standby" if shared else "train", is_revocable)) as lease:
            lease.take()
            if self.is_any_live(("train",) if shared else ("train", "standby"), lease.name, is_final=True):
                raise in_use(self._folder.url.rpartition("/")[0])
            for name in self._dead:
                self._folder.delete(name)
            yield lease

    def is_any_live(self, kinds: tuple[str, ...] = ("train", "standby"), but: str = "", is_final: bool = False) -> bool:
        """Returns whether any lease of these kinds is being renewed.

        It waits for about one renewal. A look that `is_final` also waits until `WATCH_S` after the first sight of each.
        """
        listed = self._folder.walk().items()
        watched = {each for each in listed if each[0].startswith(kinds) and each[0] != but}
        for name, found in watched - self._first_seen.keys():
            self._first_seen[name, found] = -math.inf if self._holder(name).has_ended else time.monotonic()
        patience_s = WATCH_S if is_final else WATCH_S / 2
        while any(time.monotonic() < self._first_seen[each] + patience_s for each in watched):
            time.sleep(RENEW_EVERY_S / 10)
            now = self._folder.walk()
            watched = {each for each in watched if each[0] in now}
            if watched - now.items():
                return True
        self._dead = [name for name, _ in watched]
        return False

    def pin(self) -> Lease:
        """Returns a reader's lease, which holds nothing if the store refuses it. It waits as long as reads do."""
        lease = Lease(self._folder, "pin")
        with contextlib.suppress(OSError):
            lease.take()
        return lease

    def unpinned(self, saves: list[Save]) -> list[Save]:
        """Returns those of the saves that no reader holds. It deletes the pins that have expired."""
        listed = self._folder.walk()
        now = max((found.written_at for found in listed.values()), default=0.0)
        for name in (name for name in listed if name.startswith("pin")):
            if now - listed[name].written_at > PIN_LIFE_S or (holder := self._holder(name)).has_ended:
                self._folder.delete(name)
            else:
                saves = [] if holder.saves is None else [save for save in saves if save not in holder.saves]
        return saves

    def _holder(self, name: str) -> _Holder:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(self._folder.get(name)[0], type=_Holder)
        return _Holder(saves=())


def _pid_space() -> str:
    """Returns what is the same for just those processes that can look each other up by their ids."""
    with contextlib.suppress(OSError):
        return f"{processes.boot_id()}/{os.uname().nodename}/{os.getuid()}/{os.stat('/proc/self/ns/pid').st_ino}"
    return secrets.token_hex(8)

"""A real ext4 on a loop device, which can be filled, frozen, swapped and cut from its power."""

import contextlib
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from checker.lab.shell import run

_SHUT_DOWN, _WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, as the kernel's own crash tests use it.
# Nothing reaches the device unless it is synced: no timed journal commits, and no kindness to renamed files.
_UNFORGIVING = "loop,data=writeback,noauto_da_alloc,commit=600"


class Disk:
    def __init__(self, directory: Path, size_bytes: int):
        self.path, self._image, self._size_bytes = directory / "disk", directory / "image", size_bytes
        self.path.mkdir(parents=True)
        self._format()
        self._mount()

    def cut_power(self) -> None:
        """From now on nothing more reaches the device. `restore_power` shows what had."""
        with contextlib.suppress(OSError):  # The disk may be full.
            (self.path / "unsynced").write_bytes(b"lost" * 1024)
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, _SHUT_DOWN, struct.pack("I", _WITHOUT_FLUSHING))
        os.close(descriptor)

    def restore_power(self) -> bool:
        """Returns whether a write that was not synced was really lost."""
        self._unmount()
        self._mount()
        canary = self.path / "unsynced"
        lost = not canary.exists() or not canary.read_bytes().startswith(b"lost")
        canary.unlink(missing_ok=True)
        return lost

    def sync(self) -> None:
        run("sync", "--file-system", self.path)

    def back_up(self) -> None:
        with self.frozen():
            run("cp", "--sparse=always", self._image, self._image.with_suffix(".old"))

    def replace(self, *, with_backup: bool) -> None:
        self._unmount()
        self._image.unlink()
        if with_backup:
            self._image.with_suffix(".old").rename(self._image)
        else:
            self._format()
        self._mount()

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """Every write blocks in the kernel."""
        run("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.path)

    @contextlib.contextmanager
    def read_only(self) -> Iterator[None]:
        """No process may have a file open for writing as this begins."""
        self._retry("mount", "-o", "remount,ro", self.path)
        try:
            yield
        finally:
            run("mount", "-o", "remount,rw", self.path)

    def fill(self) -> None:
        """Take all free space. It can be called again, to take what has been freed since."""
        with (self.path / "filler").open("ab") as filler:
            chunk_bytes = 2**26
            while chunk_bytes >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, chunk_bytes)
                except OSError:
                    chunk_bytes //= 4

    def make_room(self) -> None:
        (self.path / "filler").unlink()

    def _format(self) -> None:
        with self._image.open("wb") as image:
            image.truncate(self._size_bytes)
        lazily = "lazy_journal_init=1,lazy_itable_init=1"
        run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "20000", "-E", lazily, self._image)

    def _mount(self) -> None:
        run("mount", "-o", f"{_UNFORGIVING},noinit_itable", self._image, self.path)

    def _unmount(self) -> None:
        self._retry("umount", self.path)

    def _retry(self, *command: object) -> None:
        deadline = time.monotonic() + 30
        while True:
            try:
                return run(*command)
            except RuntimeError:  # A killed process, or a reader, has not let go yet.
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)

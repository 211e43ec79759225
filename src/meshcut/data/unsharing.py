"""Gives a fork its own copy of what it would share with its parent, and so with every other fork of the same data."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import stat
from pathlib import Path

_MOST_COPIED_BYTES = 1 << 26
"""More shared memory than this holds examples, and not an epoch, an order or a lock."""
_OF_LIBRARIES = re.compile(rb"^(\w+)-(\w+) rw-s .*/(?:pym-|torch_\d|sem\.|psm_)[^/\n]*$", re.MULTILINE)
"""The lines of /proc/self/maps for the shared values and locks of `multiprocessing`, and PyTorch's shared tensors."""
_MAP_FIXED = 0x10


def reopen_files() -> None:
    """Gives each file that is open for reading an offset of its own."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISREG(os.fstat(number).st_mode) and not fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE:
                offset, own = os.lseek(number, 0, os.SEEK_CUR), os.open(f"/proc/self/fd/{number}", os.O_RDONLY)
                os.lseek(own, offset, os.SEEK_SET)
                os.dup2(own, number, os.get_inheritable(number))
                os.close(own)


def divert_sockets(to: int, own: int) -> None:
    """Puts one socket in the place of all that are inherited but the fork's `own`. It then takes nobody's answers."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if number > 2 and number not in (to, own) and stat.S_ISSOCK(os.fstat(number).st_mode):
                os.dup2(to, number, inheritable=False)


def copy_shared_memory() -> None:
    """Replaces small shared mappings by copies, which this process shares only with its own workers.

    Datasets keep their epoch in such memory. And a worker that dies with a lock of its own spoils no later fork.
    """
    map_memory = ctypes.CDLL(None).mmap
    map_memory.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
    access, kind = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED
    for first, stop in _OF_LIBRARIES.findall(Path("/proc/self/maps").read_bytes()):
        address, size = int(first, 16), int(stop, 16) - int(first, 16)
        if size <= _MOST_COPIED_BYTES:
            content = ctypes.string_at(address, size)
            map_memory(address, size, access, kind, -1, 0)
            ctypes.memmove(address, content, size)

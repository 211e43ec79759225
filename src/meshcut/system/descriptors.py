"""Descriptors for files in memory and for processes, on every build of Python.

The `os` module has only the calls that Python's builder had. conda-forge builds against an old C library, so its Python
has neither `os.memfd_create` nor `os.pidfd_open`, whatever the machine offers. These call the machine's own library.
"""

import ctypes
import os

_MFD_CLOEXEC = 1
_SYS_PIDFD_OPEN = 434
"""The number is the same on every architecture. The C library has a function for this call only since glibc 2.36."""
libc = ctypes.CDLL(None, use_errno=True)


def memory_file(name: str, *, inheritable: bool = False) -> int:
    """Returns the descriptor of a new, empty file in memory (a memfd). The name only shows in /proc."""
    return checked(libc.memfd_create(os.fsencode(name), 0 if inheritable else _MFD_CLOEXEC))


def path_of(descriptor: int) -> str:
    """Returns the path by which the user's other processes can open a descriptor of this one's."""
    return f"/proc/{os.readlink('/proc/self')}/fd/{descriptor}"


def process_handle(pid: int) -> int:
    """Returns a descriptor that becomes readable when the process ends (a pidfd)."""
    return checked(libc.syscall(ctypes.c_long(_SYS_PIDFD_OPEN), ctypes.c_long(pid), ctypes.c_long(0)))


def checked(descriptor: int) -> int:
    """Returns the result of a call of the C library, or raises its error."""
    if descriptor < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return descriptor

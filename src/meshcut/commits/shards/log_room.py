"""Keeps room on a local disk for its copy of the commit log, which has to take an entry after the shards of each save.

A disk that lacks this room takes no shard. So it is the save that fails, and not a commit that has landed in etcd.
"""

import os
from pathlib import Path

FILE_NAME = "log-copy.reserve"
ROOM_BYTES = 1 << 16


def keep(run_dir: Path) -> None:
    """Takes the room unless it is taken, or raises OSError."""
    file = os.open(run_dir / FILE_NAME, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        if os.fstat(file).st_size < ROOM_BYTES:
            os.posix_fallocate(file, 0, ROOM_BYTES)
    finally:
        os.close(file)


def release(run_dir: Path) -> bool:
    """Frees the room, and returns whether there was any."""
    try:
        os.unlink(run_dir / FILE_NAME)
    except OSError:
        return False
    return True

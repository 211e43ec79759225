"""Keeps a commit's files open for a reader that cannot pin it. On most file systems they outlast their deletion."""

import contextlib
import os
import resource
from collections.abc import Iterator
from typing import NamedTuple

from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Commit, Save
from meshcut.commits.shards.shards import Shards


class OpenFile(NamedTuple):
    """A `Source` to try after the file's path, whose error tells whether a fault may pass."""

    descriptor: int

    @property
    def place(self) -> str:
        return "the file that was opened earlier"

    def size(self) -> int:
        with _as_bad_copy():
            return os.fstat(self.descriptor).st_size

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with _as_bad_copy():
            while buffer:
                if not (count := os.preadv(self.descriptor, [buffer], offset)):
                    raise BadCopy("is cut short")
                offset, buffer = offset + count, buffer[count:]


@contextlib.contextmanager
def opened_files(shards: Shards, commit: Commit) -> Iterator[dict[tuple[Save, int], OpenFile]]:
    """Opens the commit's files in a directory, with at most half of the descriptors that this process may have."""
    wanted = [(part.save, rank) for part in commit.parts for rank in part.shards]
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft := min(max(soft, 2 * len(wanted)), hard), hard))
    with contextlib.ExitStack() as stack:
        files = {}
        for shard in wanted[: soft // 2]:
            with contextlib.suppress(OSError):
                files[shard] = OpenFile(stack.enter_context(open(shards.path(*shard), "rb", buffering=0)).fileno())
        yield files


@contextlib.contextmanager
def _as_bad_copy() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise BadCopy(f"cannot be read: {error.strerror}") from None

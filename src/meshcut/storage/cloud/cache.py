"""Reads scattered ranges of objects, through a cache of blocks on this machine's disk.

The cache is one sparse file of slots, and each block has just one slot in which it can be, as in a processor's
direct-mapped cache. So it cannot outgrow its limit, and needs neither an index nor a lock. A slot begins with a hash
of the block's URL, version, place and bytes. One that is empty, torn or another block's is simply a miss.
"""

import contextlib
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import xxhash

from meshcut.storage.cloud.paths import ObjectPath
from meshcut.storage.user_cache import cache_folder
from meshcut.support.units import parse_bytes

LIMIT_VARIABLE, DEFAULT_LIMIT = "MESHCUT_BUCKET_CACHE", "1GB"
BLOCK_BYTES = 1 << 16
"""It is small because a shuffle takes one sequence from a block. A request for less would be no quicker."""
FETCH_THREADS = 32
_CHECKSUM_BYTES = 16
_SLOT_BYTES = _CHECKSUM_BYTES + BLOCK_BYTES


def read_ranges(ranges: Sequence[tuple[ObjectPath, int, int]]) -> list[bytes]:
    """Returns the bytes from each start to each stop, which must lie within their objects. It may raise OSError."""
    spans = [range(start // BLOCK_BYTES, -(-stop // BLOCK_BYTES)) for _, start, stop in ranges]
    with contextlib.closing(_Slots()) as slots:
        wanted = dict.fromkeys(
            (path, number) for (path, *_), span in zip(ranges, spans, strict=True) for number in span
        )
        blocks = {block: slots.read(*block) for block in wanted}
        if missing := [block for block, data in blocks.items() if not data]:
            with ThreadPoolExecutor(FETCH_THREADS) as pool:
                blocks.update(zip(missing, pool.map(lambda block: slots.fetch(*block), missing), strict=True))
    return [
        b"".join(blocks[path, at][max(start - at * BLOCK_BYTES, 0) : stop - at * BLOCK_BYTES] for at in span)
        for (path, start, stop), span in zip(ranges, spans, strict=True)
    ]


class _Slots:
    """The open cache. A disk that cannot hold it only makes every block a miss."""

    def __init__(self) -> None:
        self._count = parse_bytes(os.environ.get(LIMIT_VARIABLE, DEFAULT_LIMIT)) // _SLOT_BYTES
        self._file = -1
        with contextlib.suppress(OSError):
            if self._count:
                self._file = os.open(cache_folder("bucket") / "blocks", os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
                if os.fstat(self._file).st_size > self._count * _SLOT_BYTES:
                    os.ftruncate(self._file, self._count * _SLOT_BYTES)

    def read(self, path: ObjectPath, number: int) -> bytes:
        """Returns a block, or nothing if the cache lacks it."""
        with contextlib.suppress(OSError):
            slot = os.pread(self._file, _CHECKSUM_BYTES + _length(path, number), self._offset(path, number))
            if slot[:_CHECKSUM_BYTES] == _checksum(path, number, data := slot[_CHECKSUM_BYTES:]):
                return data
        return b""

    def fetch(self, path: ObjectPath, number: int) -> bytes:
        """Downloads a block, and keeps it."""
        path.read_into(number * BLOCK_BYTES, memoryview(buffer := bytearray(_length(path, number))))
        data = bytes(buffer)
        with contextlib.suppress(OSError):
            os.pwrite(self._file, _checksum(path, number, data) + data, self._offset(path, number))
        return data

    def close(self) -> None:
        if self._file >= 0:
            os.close(self._file)

    def _offset(self, path: ObjectPath, number: int) -> int:
        """An object's blocks have consecutive slots, so they displace each other only if it exceeds the limit."""
        return (xxhash.xxh3_64_intdigest(str(path).encode()) + number) % max(self._count, 1) * _SLOT_BYTES


def _length(path: ObjectPath, number: int) -> int:
    return min(BLOCK_BYTES, path.found.size - number * BLOCK_BYTES)


def _checksum(path: ObjectPath, number: int, data: bytes) -> bytes:
    checksum = xxhash.xxh3_128(f"{path} {path.found.version.e_tag} {number} ".encode())
    checksum.update(data)
    return checksum.digest()

"""Keeps compiled bundles on disk. Losing one only costs time, so every failure here counts as a cache miss."""

import contextlib
import hashlib
import os
import tempfile
from functools import cache
from pathlib import Path

import msgspec
import xxhash

import meshcut
from meshcut.backends.executable import Bundle
from meshcut.ir import Region
from meshcut.rules.registry import RULES

MOST_ENTRIES = 200
_CHECKSUM_BYTES = 16


class Entry(msgspec.Struct, frozen=True):
    """One cached compilation."""

    key: str
    bundle: Bundle
    plan_file: bytes


def key_for(*inputs: object) -> str:
    """Returns a hash of Meshcut's own code and of `inputs`, whose repr must say everything about them."""
    return hashlib.sha256(repr((_own_code(Path(meshcut.__file__).parent), inputs)).encode()).hexdigest()[:32]


def can_hold(graph: Region) -> bool:
    """Returns False if the graph uses a user's own primitive or rule, whose code could change unnoticed."""
    if any(op.name == "custom_partitioning" for op in graph.walk()):
        return False
    makers = (RULES.get(op.name) for op in graph.walk() if op.primitive)
    return all(getattr(maker, "__module__", "").startswith("meshcut.rules.") for maker in makers)


def load(key: str) -> Entry | None:
    """Returns the entry for a key, or None if it is missing or damaged."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        data = (_folder() / key).read_bytes()
        if data[:_CHECKSUM_BYTES] == xxhash.xxh3_128_digest(data[_CHECKSUM_BYTES:]):
            entry = msgspec.msgpack.decode(data[_CHECKSUM_BYTES:], type=Entry)
            (_folder() / key).touch()
            return entry if entry.key == key else None
    return None


def store(entry: Entry) -> None:
    """Writes an entry atomically, and deletes the least recently used ones beyond the limit."""
    data = msgspec.msgpack.encode(entry)
    with contextlib.suppress(OSError):
        _folder().mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=_folder(), delete=False) as file:
            file.write(xxhash.xxh3_128_digest(data) + data)
        os.replace(file.name, _folder() / entry.key)
        for stale in sorted(_folder().iterdir(), key=lambda path: path.stat().st_mtime)[:-MOST_ENTRIES]:
            stale.unlink()


def _folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "meshcut" / "bundles"


@cache
def _own_code(package: Path) -> str:
    from meshcut import _solver

    files = sorted({*package.rglob("*.py"), *Path(_solver.__file__).parent.glob("*.so")})
    return xxhash.xxh3_128_hexdigest(b"".join(path.read_bytes() for path in files))

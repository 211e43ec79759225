"""Identifies the files behind a job's own data, to tell when its batches need a closer look.

A file that differs proves nothing, because it may be a cache, or hold only what no batch has used. So no run is ever
refused for one. It only makes machines load each other's rows, or a resume make its earlier batches again.

The files are those that building the job and `batch(0)` have read, and others of the same series: if it has read
"part-000.npy", then "part-001.npy" counts too. Those that a source of Meshcut's hashes whole are left out.
"""

import contextlib
import itertools
import os
import re
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil
import xxhash

from meshcut.corpus import Source, Stamp, hash_file, stamp_of
from meshcut.ir.fingerprint import is_users_module
from meshcut.job.opened_files import OpenedFiles

MOST_FILES = 4096
MOST_HASHED_BYTES = 16 << 30
"""The smallest files are hashed up to these two totals. The others count by their times, which a copy changes too."""
_LOCAL_FILE_SYSTEMS = {"ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay"}


def hash_stamps(opened: OpenedFiles, sources: Iterable[Source]) -> int | None:
    """Returns a hash that is equal on machines which read the very same files, and not copies. None means no files."""
    stamps = sorted(_data_files(opened, sources, most_of_series=MOST_FILES).values())
    return xxhash.xxh3_64_intdigest(repr(stamps).encode()) if stamps else None


def hash_contents(opened: OpenedFiles, sources: Iterable[Source]) -> int:
    """Returns a hash that changes with the contents of any of the files. It leaves out those that the job has written.

    Reading a large corpus would put off the first step for hours. Times show every edit, since nobody can set back that
    of the last change. The inode is left out, because some file systems number theirs anew at each mount.
    But a Slurm job that is requeued gets another node's copy, with other times. So there all local files are read.
    """
    files = _data_files(opened, sources)
    paths = [path for path in files if path not in opened.written and os.path.isfile(path)]
    local = _local_devices() if "SLURM_JOB_ID" in os.environ else set()
    hasher, total_bytes = xxhash.xxh3_64(), 0
    by_size = sorted((files[path][1], os.path.basename(path), path) for path in paths)
    for count, (size, name, path) in enumerate(by_size):
        total_bytes += size
        is_hashed = count < MOST_FILES and total_bytes <= MOST_HASHED_BYTES
        with contextlib.suppress(OSError):
            is_hashed = is_hashed or (bool(local) and os.stat(path).st_dev in local)
            hasher.update(repr((name, size, hash_file(path) if is_hashed else files[path][2:])).encode())
    return hasher.intdigest()


def read_scripts(opened: OpenedFiles, has_job_file: bool) -> dict[str, bytes]:
    """Returns, by their hashes, the files of code that were run by their paths, as a configuration may be.

    What a job file imports is frozen. So a module that Python's own loader has read for it was run by its path too.
    That leaves out those that it has generated, as TensorFlow does, with another text each time.
    """
    files = [(getattr(module, "__dict__", {}).get("__file__"), module) for module in list(sys.modules.values())]
    by_path = opened.loaded - opened.written if has_job_file else set()
    imported = {file for file, module in files if not (file in by_path and is_users_module(module))}
    scripts = {}
    for path in opened.code.keys() - imported:
        with contextlib.suppress(OSError):
            scripts[hash_file(path)] = Path(path).read_bytes() if path.endswith(".py") else b""
    return scripts


def _local_devices() -> set[int]:
    """Returns the device numbers of the file systems that only this machine has."""
    devices = set()
    for mount in (each for each in psutil.disk_partitions(all=True) if each.fstype in _LOCAL_FILE_SYSTEMS):
        with contextlib.suppress(OSError):
            devices.add(os.stat(mount.mountpoint).st_dev)
    return devices


def _data_files(opened: OpenedFiles, sources: Iterable[Source], most_of_series: int | None = None) -> dict[str, Stamp]:
    hashed = {os.path.abspath(path) for source in sources for path in source.hashed_files}
    hashed |= set(map(os.path.dirname, hashed))
    hashed |= set(map(os.path.realpath, hashed))
    files = {path: stamp for path, stamp in opened.read.items() if path not in hashed}
    for path in itertools.islice(_series_with(sorted(files)), most_of_series):
        with contextlib.suppress(OSError):
            files.setdefault(path, stamp_of(path))
    return files


def _series_with(paths: list[str]) -> Iterator[str]:
    """Yields the paths that differ from one of these only in the numbers of the file's name."""
    series: dict[str, set[str]] = defaultdict(set)
    for folder, name in map(os.path.split, paths):
        if "0" in _series_of(name):
            series[folder].add(_series_of(name))
    for folder, wanted in series.items():
        with contextlib.suppress(OSError):
            yield from (os.path.join(folder, name) for name in sorted(os.listdir(folder)) if _series_of(name) in wanted)


def _series_of(name: str) -> str:
    return re.sub("[0-9]+", "0", name)

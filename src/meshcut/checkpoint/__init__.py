"""Checkpoints: the shard files that hold a saved state, and the commit log that says which of them count.

To save a step, each worker writes one shard file, and the coordinator then appends a commit to the log. Only then is
the step saved. To restore, a worker reads the parts of the shards that it needs, on whatever mesh, and verifies them
against the commit's checksums. docs/internals/storage.md describes the files and the log.

    storages/     a shared directory, a bucket or local disks, behind the one interface that the runtime uses
    log/          the commit log, which also fences a coordinator that has been replaced
    shards/       which rank saves which elements, the file format, and reading
    ownership     whether a directory is the run's own, which is checked before every write to it
    replication/  copies of shards on other machines, where there is no shared file system
    etcd/         the commit log in etcd, for the same case (an optional extra)
    formats/      safetensors and Orbax, for exports and for initial weights
"""

from meshcut.checkpoint.disk import Disk, UncachedDisk
from meshcut.checkpoint.etcd_settings import (
    Etcd,
    default_etcd_name,
    name_among_coordinators,
    remember_etcd,
    remembered_etcd,
)
from meshcut.checkpoint.failures import Damaged, Fenced, LogUnavailable, SaveFailed, Unreachable, WrongDirectory
from meshcut.checkpoint.formats.weights import read_block, reopen_weights
from meshcut.checkpoint.locks import is_live, lock_run, refuse_if_live
from meshcut.checkpoint.log.log import CommitLog
from meshcut.checkpoint.records import (
    Checkpoint,
    Commit,
    Identity,
    InitialWeights,
    Invocation,
    LogExtent,
    Machine,
    Nan,
    Placement,
    Retained,
    Run,
    Save,
)
from meshcut.checkpoint.replication.copies import CopyService
from meshcut.checkpoint.run_dir import LostLog, open_log, open_to_read, read_saved
from meshcut.checkpoint.schema import SavedLeaf, Schema
from meshcut.checkpoint.shards import digest
from meshcut.checkpoint.shards.reader import Reader
from meshcut.checkpoint.shards.shard_file import SCRATCH_BYTES
from meshcut.checkpoint.shards.shards import Shards
from meshcut.checkpoint.storages import Storage, find_storage, storage_of

__all__ = [
    "SCRATCH_BYTES",
    "Checkpoint",
    "Commit",
    "CommitLog",
    "CopyService",
    "Damaged",
    "Disk",
    "Etcd",
    "Fenced",
    "Identity",
    "InitialWeights",
    "Invocation",
    "LogExtent",
    "LogUnavailable",
    "LostLog",
    "Machine",
    "Nan",
    "Placement",
    "Reader",
    "Retained",
    "Run",
    "Save",
    "SaveFailed",
    "SavedLeaf",
    "Schema",
    "Shards",
    "Storage",
    "UncachedDisk",
    "Unreachable",
    "WrongDirectory",
    "default_etcd_name",
    "digest",
    "find_storage",
    "is_live",
    "lock_run",
    "name_among_coordinators",
    "open_log",
    "open_to_read",
    "read_block",
    "read_saved",
    "refuse_if_live",
    "remember_etcd",
    "remembered_etcd",
    "reopen_weights",
    "storage_of",
]

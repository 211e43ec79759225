"""Saved state: shard files, and the one log that says which of them count. See docs/storage.md."""

from meshcut.store import digest
from meshcut.store.copies import CopyService
from meshcut.store.disk import Disk, UncachedDisk
from meshcut.store.etcd import Etcd
from meshcut.store.failures import Damaged, Fenced, LogUnavailable, SaveFailed, Unreachable
from meshcut.store.locks import is_live, lock_run, refuse_if_live
from meshcut.store.log import CommitLog
from meshcut.store.reader import Reader
from meshcut.store.records import Checkpoint, Commit, Machine, Placement, Retained, Run, Save
from meshcut.store.run_dir import default_etcd_name, open_log, read_saved, remember_etcd
from meshcut.store.schema import SavedLeaf, Schema
from meshcut.store.shard_file import SCRATCH_BYTES
from meshcut.store.shards import Shards
from meshcut.store.weights import check_weights, open_weights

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
    "LogUnavailable",
    "Machine",
    "Placement",
    "Reader",
    "Retained",
    "Run",
    "Save",
    "SaveFailed",
    "SavedLeaf",
    "Schema",
    "Shards",
    "UncachedDisk",
    "Unreachable",
    "check_weights",
    "default_etcd_name",
    "digest",
    "is_live",
    "lock_run",
    "open_log",
    "open_weights",
    "read_saved",
    "refuse_if_live",
    "remember_etcd",
]
